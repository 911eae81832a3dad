package dev.keymine.raft.peer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.raft.peer.MemberMessages.Incarnation;
import dev.keymine.raft.peer.MemberMessages.IncarnationCursor;
import dev.keymine.raft.peer.MemberMessages.IncarnationUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * The member restarts that this process has heard of, directly or through replies. A member that
 * restarted may have lost what it acknowledged, so whoever collects a quorum discards the earlier
 * replies when this log grows.
 */
public final class IncarnationLog {
  private final Incarnation self;

  @GuardedBy("this")
  private final List<Incarnation> incarnations = new ArrayList<>();

  @GuardedBy("this")
  private final Set<Incarnation> knownIncarnations = new HashSet<>();

  @GuardedBy("this")
  private final Map<String, Integer> countsByMember = new HashMap<>();

  @GuardedBy("this")
  private final Map<String, IncarnationCursor> cursorsByPeer = new HashMap<>();

  public IncarnationLog(String memberId) {
    self = new Incarnation(memberId, UUID.randomUUID().getLeastSignificantBits());
    add(self);
  }

  Incarnation getSelf() {
    return self;
  }

  public synchronized void add(Incarnation incarnation) {
    if (knownIncarnations.add(incarnation)) {
      incarnations.add(incarnation);
      countsByMember.merge(incarnation.memberId(), 1, Integer::sum);
    }
  }

  public synchronized int getCount() {
    return incarnations.size();
  }

  public synchronized int getCount(String memberId) {
    return countsByMember.getOrDefault(memberId, 0);
  }

  synchronized IncarnationCursor getCursor(String peerId) {
    return cursorsByPeer.getOrDefault(peerId, new IncarnationCursor(0, 0));
  }

  public synchronized IncarnationUpdate createUpdate(IncarnationCursor cursor) {
    int startIndex = cursor.token() == self.token() ? cursor.count() : 0;
    return new IncarnationUpdate(
        List.copyOf(incarnations.subList(startIndex, incarnations.size())),
        new IncarnationCursor(self.token(), incarnations.size()));
  }

  synchronized void applyUpdate(String peerId, IncarnationUpdate update) {
    update.incarnations().forEach(this::add);
    cursorsByPeer.put(peerId, update.cursor());
  }
}
