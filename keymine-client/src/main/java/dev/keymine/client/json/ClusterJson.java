package dev.keymine.client.json;

import dev.keymine.api.RowAccess;
import dev.keymine.api.cluster.CoordinatorView;
import dev.keymine.api.cluster.User;
import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.api.cluster.WorkerView;

/** The JSON form of nodes and users. */
public final class ClusterJson {
  private ClusterJson() {}

  public static JsonObject encodeWorker(WorkerView worker) {
    WorkerReport report = worker.report();
    return new JsonObject()
        .set("id", worker.id())
        .set("address", worker.address())
        .set("alive", worker.alive())
        .set("draining", worker.draining())
        .set("thread_count", worker.threadCount())
        .set("memory_bytes", worker.memoryBytes())
        .set("reserved_memory_bytes", worker.reservedMemoryBytes())
        .set("driver_count", worker.driverCount())
        .set("version", report == null ? null : report.version())
        .set("disk_free_bytes", report == null ? null : report.diskFreeBytes())
        .set("disk_total_bytes", report == null ? null : report.diskTotalBytes());
  }

  public static JsonObject encodeCoordinator(CoordinatorView coordinator) {
    return new JsonObject()
        .set("id", coordinator.id())
        .set("url", coordinator.apiUrl())
        .set("leader", coordinator.state() == CoordinatorView.State.LEADER)
        .set("state", coordinator.state())
        .set("version", coordinator.version());
  }

  public static JsonObject encodeUser(User user) {
    return setPermissions(new JsonObject().set("name", user.name()), user)
        .set("state", user.unconfirmed() ? "unconfirmed" : "active")
        .set("reused_name", user.reusedName());
  }

  public static JsonObject encodePermissions(User user) {
    return setPermissions(new JsonObject(), user);
  }

  private static JsonObject setPermissions(JsonObject target, User user) {
    return target
        .set("admin", user.admin())
        .set("high_priority", user.highPriority())
        .set("monitor", user.monitor())
        .set("paths", user.paths());
  }

  public static User decodeUser(String name, JsonObject user) {
    return new User(
        name,
        user.getBoolean("admin"),
        user.getBoolean("high_priority"),
        user.getStrings("paths"),
        user.getBoolean("monitor"));
  }

  public static JsonObject encodeRowAccess(RowAccess access) {
    return new JsonObject()
        .set("time", JobJson.formatTime(access.timeMillis()))
        .set("user", access.userName())
        .set("snapshot", access.snapshotName())
        .set("snapshot_id", access.snapshotId())
        .set("operation", access.operation());
  }
}
