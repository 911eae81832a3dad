package dev.keymine.raft.model;

import java.util.List;

/**
 * Why a member takes no part in elections.
 *
 * @param memberIds the members that have not answered, or those whose state is lost
 * @param reason a sentence for operators, with the remedies
 */
public record RejoinWait(List<String> memberIds, String reason) {}
