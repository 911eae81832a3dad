package dev.keymine.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions.Priority;
import dev.keymine.api.JobState;
import dev.keymine.server.Fixtures;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.scheduler.DriverPlanner.Plan;
import dev.keymine.server.scheduler.DriverPlanner.RunningJob;
import dev.keymine.server.scheduler.DriverPlanner.WaitingJob;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.DriverPlacement;
import dev.keymine.server.state.JobExecution;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DriverPlannerTest {
  private final List<WaitingJob> waiting = new ArrayList<>();
  private final List<RunningJob> running = new ArrayList<>();
  private final Map<String, Double> stolenCpuShares = new HashMap<>();

  @Test
  void startsFiftySmallJobsAtOnceOffTheHostOfTheNightlyJob() {
    addRunning(createJob("nightly", "etl", 60, Priority.HIGH), 0, true, false);
    for (int i = 0; i < 50; i++) {
      addWaiting(createJob("j" + i, "user" + i % 20, 20, Priority.NORMAL));
    }
    Plan plan = planDrivers(32, 0);
    assertThat(plan.preemptions()).isEmpty();
    assertThat(plan.starts())
        .hasSize(50)
        .noneMatch(start -> start.placement().workerId().equals("worker-0"));
  }

  @Test
  void prefersAHostThatHasTheShardsWhileItHasRoom() {
    for (int i = 0; i < 5; i++) {
      waiting.add(
          new WaitingJob(
              createJob("j" + i, "user" + i, 20, Priority.NORMAL),
              Set.of("worker-2"),
              Map.of(),
              false));
    }
    assertThat(planDrivers(3, 0).starts())
        .extracting(start -> start.placement().workerId())
        .containsExactly("worker-2", "worker-2", "worker-2", "worker-2", "worker-0");
  }

  @Test
  void avoidsAMachineThatLosesMuchCpuTimeUnlessItIsTheOnlyOne() {
    addWaiting(createJob("nightly", "etl", 60, Priority.HIGH));
    stolenCpuShares.put("worker-0", 0.1);
    assertThat(planDrivers(2, 0).starts().getFirst().placement().workerId()).isEqualTo("worker-0");

    stolenCpuShares.put("worker-0", 0.6);
    assertThat(planDrivers(2, 0).starts().getFirst().placement().workerId()).isEqualTo("worker-1");
    assertThat(planDrivers(1, 0).starts().getFirst().placement().workerId()).isEqualTo("worker-0");
  }

  @Test
  void letsAJobThatMovedToASmallHostReturnIfItsMemoryRunsOut() {
    WorkerRegistration other = Fixtures.createWorker(1);
    List<WorkerRegistration> workers =
        List.of(
            Fixtures.createWorker(0),
            new WorkerRegistration(
                other.capacity(),
                other.incarnation(),
                other.host(),
                other.port(),
                other.driverMemoryBytes() / 10));
    Function<JobRecord, DriverPlacement> placeJob =
        job ->
            DriverPlanner.planDrivers(
                    List.of(new WaitingJob(job, Set.of("worker-0"), Map.of("worker-0", 1), false)),
                    List.of(),
                    workers,
                    _ -> 0,
                    0)
                .starts()
                .getFirst()
                .placement();
    JobRecord job = createJob("nightly", "etl", 60, Priority.HIGH);

    // Only a driver with one slot is restarted when its memory runs out.
    DriverPlacement moved = placeJob.apply(job);
    assertThat(moved)
        .returns("worker-1", DriverPlacement::workerId)
        .returns(false, DriverPlacement::large);
    assertThat(
            placeJob.apply(
                job.start(moved).requeueJob(JobExecution.WithdrawalCause.SHARE_EXHAUSTED, null)))
        .returns("worker-0", DriverPlacement::workerId)
        .returns(true, DriverPlacement::large);
  }

  @Test
  void oneUsersBacklogLeavesRoomForOthers() {
    for (int i = 0; i < 500; i++) {
      addWaiting(createJob("a" + i, "ana", 20, Priority.NORMAL));
    }
    addWaiting(createJob("b", "ben", 20, Priority.NORMAL));
    assertThat(listStartedIds(planDrivers(2, 0))).containsExactly("a0", "b", "a1", "a2", "a3");
  }

  @Test
  void oneUsersWideSearchesLeaveRoomForOthers() {
    for (int i = 0; i < 500; i++) {
      addWaiting(createJob("a" + i, "ana", 200, Priority.NORMAL));
    }
    assertThat(listStartedIds(planDrivers(4, 0))).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aWideSearchLeavesASlotOnASingleWorker() {
    addWaiting(createJob("wide", "ana", 200, Priority.NORMAL));
    addWaiting(createJob("alsoWide", "ben", 40, Priority.NORMAL));
    addWaiting(createJob("third", "cai", 10, Priority.NORMAL));
    Plan plan = planDrivers(1, 0);
    assertThat(listStartedIds(plan)).containsExactly("wide", "alsoWide");
    assertThat(plan.starts())
        .extracting(start -> start.placement().memoryBytes())
        .containsExactly(300L, 100L);
  }

  @Test
  void highPriorityPreemptsAtOnceAndIsNeverPreempted() {
    addRunning(createJob("wide", "ana", 200, Priority.NORMAL), 0, true, false);
    addRunning(createJob("small", "ben", 10, Priority.NORMAL), 0, false, false);
    addWaiting(createJob("nightly", "etl", 60, Priority.HIGH));
    addWaiting(createJob("second", "other", 60, Priority.HIGH));
    Plan plan = planDrivers(1, 0);
    assertThat(listStartedIds(plan)).containsExactly("nightly");
    assertThat(plan.preemptions()).extracting(DriverId::jobId).containsExactly("wide");
  }

  @Test
  void aUserWithoutADriverGetsOneFromAUserWithSeveral() {
    for (int i = 0; i < 4; i++) {
      addRunning(
          createJob("j" + i, i < 2 ? "ana" : "user" + i, 10, Priority.NORMAL), 0, false, false);
    }
    addWaiting(createJob("new", "ben", 10, Priority.NORMAL));
    assertThat(planDrivers(1, DriverPlanner.MIN_RUN_MILLIS - 1).starts()).isEmpty();
    Plan plan = planDrivers(1, DriverPlanner.MIN_RUN_MILLIS);
    assertThat(listStartedIds(plan)).containsExactly("new");
    assertThat(plan.preemptions()).extracting(DriverId::jobId).containsExactly("j0");
  }

  @Test
  void endlessSearchesOfDifferentUsersYieldAfterATimeSlice() {
    for (int i = 0; i < 4; i++) {
      addRunning(createJob("j" + i, "user" + i, 10, Priority.NORMAL), 0, false, false);
    }
    addWaiting(createJob("new", "ben", 10, Priority.NORMAL));
    assertThat(planDrivers(1, DriverPlanner.TIME_SLICE_MILLIS - 1).starts()).isEmpty();
    assertThat(listStartedIds(planDrivers(1, DriverPlanner.TIME_SLICE_MILLIS)))
        .containsExactly("new");
  }

  @Test
  void aHeldJobYieldsItsSlotAtOnce() {
    addRunning(createJob("held", "etl", 60, Priority.HIGH), 0, true, true);
    addRunning(createJob("small", "ana", 10, Priority.NORMAL), 0, false, false);
    addWaiting(createJob("new", "ben", 10, Priority.NORMAL));
    Plan plan = planDrivers(1, 0);
    assertThat(listStartedIds(plan)).containsExactly("new");
    assertThat(plan.preemptions()).extracting(DriverId::jobId).containsExactly("held");
  }

  @Test
  void smallJobsDoNotOvertakeAJobThatWaitsForALargeShare() {
    addRunning(createJob("j0", "cai", 10, Priority.NORMAL), 0, false, false);
    addRunning(createJob("j1", "dee", 10, Priority.NORMAL), 0, false, false);
    addWaiting(
        createJob("large", "ana", 10, Priority.NORMAL)
            .requeueJob(JobExecution.WithdrawalCause.SHARE_EXHAUSTED, null));
    addWaiting(createJob("small", "ben", 10, Priority.NORMAL));
    assertThat(planDrivers(1, 0).starts()).isEmpty();
    running.removeLast();
    assertThat(listStartedIds(planDrivers(1, 0))).containsExactly("large");
  }

  @Test
  void neverAssignsMoreMemoryThanAHostHas() {
    for (long seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Map<String, JobRecord> jobs = new LinkedHashMap<>();
      for (int round = 0; round < 30; round++) {
        Priority priority = Priority.values()[random.nextInt(3)];
        String jobId = "j" + round;
        jobs.put(
            jobId, createJob(jobId, "user" + random.nextInt(5), 1 + random.nextInt(50), priority));
        waiting.clear();
        running.clear();
        for (JobRecord job : jobs.values()) {
          if (job.state() == JobState.QUEUED) {
            addWaiting(job);
          } else {
            running.add(new RunningJob(job, random.nextInt(10) == 0));
          }
        }
        Plan plan = planDrivers(3, round * 20_000L);
        for (DriverId victim : plan.preemptions()) {
          assertThat(jobs.get(victim.jobId()).getDriverId()).as("seed=%d", seed).isEqualTo(victim);
          jobs.compute(
              victim.jobId(),
              (_, job) -> job.requeueJob(JobExecution.WithdrawalCause.PREEMPTED, null));
        }
        for (Command.DriverStart start : plan.starts()) {
          jobs.compute(start.queued().jobId(), (_, job) -> job.start(start.placement()));
        }
        Map<String, Long> bytesByWorker =
            jobs.values().stream()
                .filter(job -> job.state() == JobState.RUNNING)
                .map(JobRecord::getPlacement)
                .collect(
                    Collectors.toMap(
                        DriverPlacement::workerId, DriverPlacement::memoryBytes, Long::sum));
        assertThat(bytesByWorker.values())
            .as("seed=%d", seed)
            .allMatch(bytes -> bytes <= Fixtures.DRIVER_MEMORY_BYTES);
      }
    }
  }

  private static JobRecord createJob(String id, String owner, int columnCount, Priority priority) {
    return JobRecord.createQueued(
        JobSubmission.create(
            id,
            owner,
            null,
            Fixtures.createSnapshot(id, columnCount),
            Fixtures.createOptions(-1, 0, priority),
            0));
  }

  private void addWaiting(JobRecord job) {
    waiting.add(new WaitingJob(job, Set.of("worker-0"), Map.of(), false));
  }

  private void addRunning(JobRecord job, int workerIndex, boolean large, boolean held) {
    running.add(new RunningJob(job.start(Fixtures.createPlacement(workerIndex, large, 0)), held));
  }

  private Plan planDrivers(int workerCount, long nowMillis) {
    return DriverPlanner.planDrivers(
        DriverPlanner.sortFairly(waiting, running),
        running,
        IntStream.range(0, workerCount).mapToObj(Fixtures::createWorker).toList(),
        id -> stolenCpuShares.getOrDefault(id, 0.0),
        nowMillis);
  }

  private static List<String> listStartedIds(Plan plan) {
    return plan.starts().stream().map(start -> start.queued().jobId()).toList();
  }
}
