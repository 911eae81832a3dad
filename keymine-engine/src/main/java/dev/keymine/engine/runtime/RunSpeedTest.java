package dev.keymine.engine.runtime;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.SplittableRandom;

/** A fixed computation of about 30 ms outside the compute pool. The caller measures its time. */
public record RunSpeedTest(JobTag tag) implements Request<RunSpeedTest.Reply> {
  private static final int STEP_COUNT = 20_000_000;

  /** {@code checksum} keeps the compiler from removing the computation. */
  public record Reply(long checksum) {}

  public Reply computeReply() {
    SplittableRandom random = new SplittableRandom(tag.epoch());
    long checksum = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      checksum ^= random.nextLong();
    }
    return new Reply(checksum);
  }
}
