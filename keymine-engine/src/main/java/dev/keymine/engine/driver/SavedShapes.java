package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.WorkerClient;
import dev.keymine.engine.incremental.protocol.BaselineRequests;
import dev.keymine.engine.incremental.protocol.Page;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.rpc.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The column shapes of a snapshot that was stored without them, in the workers' stores of
 * baselines. Such a file has a checksum, outlives a restart, and is deleted with its snapshot.
 */
record SavedShapes(WorkerClient client, String snapshotId) {
  private static final String FILE_NAME = "shapes";

  /** Skips the workers that do not answer. */
  void saveShapes(List<String> workerIds, List<ColumnShape> shapes) {
    List<String> texts = new ArrayList<>();
    List<long[]> arrays = new ArrayList<>();
    for (ColumnShape shape : shapes) {
      texts.add(shape.kind().name());
      texts.addAll(shape.fieldPath());
      arrays.add(new long[] {Float.floatToIntBits(shape.valueSpacing()), shape.fieldPath().size()});
    }
    byte[] page = new Page(texts, arrays).encode(getKey());
    var _ =
        client.queryAvailableWorkers(
            workerIds,
            new BaselineRequests.WritePages(
                getKey(), FILE_NAME, List.of(page), /* appends= */ false));
  }

  /** Returns null if the worker does not answer, or has no intact file. */
  @Nullable List<ColumnShape> findShapes(String workerId) {
    BaselineRequests.Pages reply =
        tryCall(workerId, new BaselineRequests.ReadPages(getKey(), FILE_NAME, 0));
    List<Page> pages = reply == null ? List.of() : reply.decodePages(getKey());
    if (pages.isEmpty()) {
      return null;
    }
    List<String> texts = pages.getFirst().texts();
    List<ColumnShape> shapes = new ArrayList<>();
    int textIndex = 0;
    for (long[] numbers : pages.getFirst().arrays()) {
      ColumnShape.Kind kind = ColumnShape.Kind.valueOf(texts.get(textIndex++));
      List<String> fieldPath = texts.subList(textIndex, textIndex + (int) numbers[1]);
      textIndex += fieldPath.size();
      shapes.add(new ColumnShape(kind, Float.intBitsToFloat((int) numbers[0]), fieldPath));
    }
    return shapes;
  }

  private BaselineRequests.Key getKey() {
    return new BaselineRequests.Key(snapshotId, "column shapes");
  }

  private <R> @Nullable R tryCall(String workerId, Request<R> request) {
    try {
      return client.call(workerId, request);
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return null;
    }
  }
}
