package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.incremental.protocol.BaselineRequests;
import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.incremental.protocol.WitnessRequests;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.RequestRouter;
import java.util.List;
import java.util.UUID;

/** Executes {@link WitnessRequests}. No digest of a witness ever leaves its worker. */
public record BaselineOperators(WorkerContext context, BaselineStore store) {
  public void registerHandlers(RequestRouter router) {
    router.register(WitnessRequests.InheritWitnesses.class, this::inheritWitnesses);
    router.register(WitnessRequests.ReadWitnessedSets.class, this::readWitnessedSets);
  }

  /** Replaces the file at once, since a repeated request may run at the same time. */
  private WitnessRequests.InheritedCounts inheritWitnesses(
      WitnessRequests.InheritWitnesses request) {
    Compute compute = context.getCompute(request.tag());
    WitnessFilter filter = new WitnessFilter(request, compute);
    String draftName = UUID.randomUUID() + "-" + WitnessPage.INHERITED_FILE_NAME;
    for (String name : List.of(WitnessPage.INHERITED_FILE_NAME, WitnessPage.FILE_NAME)) {
      for (long offset = 0; offset >= 0; ) {
        BaselineRequests.Pages pages =
            store.readPages(new BaselineRequests.ReadPages(request.source(), name, offset));
        List<WitnessPage> kept =
            compute.call(
                () -> filter.filterPages(WitnessPage.CODEC.decodePages(request.source(), pages)));
        store.writePages(WitnessPage.createAppendRequest(request.target(), draftName, kept));
        offset = pages.nextOffset();
      }
    }
    store.renameFile(request.target(), draftName, WitnessPage.INHERITED_FILE_NAME);
    return new WitnessRequests.InheritedCounts(filter.witnessCounts);
  }

  private WitnessRequests.WitnessedSets readWitnessedSets(
      WitnessRequests.ReadWitnessedSets request) {
    BaselineRequests.Pages pages =
        store.readPages(
            new BaselineRequests.ReadPages(
                request.key(), WitnessPage.INHERITED_FILE_NAME, request.offset()));
    List<long[][]> lists =
        context
            .getCompute(request.tag())
            .call(() ->
                WitnessPage.CODEC.decodePages(request.key(), pages).stream()
                    .map(page -> page.witnesses().agreeSets())
                    .map(sets ->
                        WitnessRequests.SetSlice.gatherSets(
                            sets, request.slice().findMembers(sets)))
                    .toList());
    return new WitnessRequests.WitnessedSets(lists, pages.nextOffset());
  }
}
