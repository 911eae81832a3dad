package dev.keymine.server.service;

import dev.keymine.raft.model.RejoinWait;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator knows of itself.
 *
 * @param ready whether it knows a leader, so that a request is served or redirected
 * @param coordinatorUrls the API addresses of all coordinators, which the web page needs before a
 *     sign-in
 * @param rejoinWait why it takes no part in elections or the cluster refuses requests; otherwise
 *     null
 */
public record NodeStatus(
    String id,
    boolean leader,
    boolean ready,
    @Nullable String leaderUrl,
    List<String> coordinatorUrls,
    @Nullable RejoinWait rejoinWait) {}
