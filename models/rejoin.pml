/*
 * Raft with members that restart from an empty, old or damaged disk, and the rejoin guard of
 * dev.keymine.raft. Run models/check.sh.
 *
 * Each leader appends one entry, so a log is a bit set of terms, and comparing two logs as numbers
 * is Raft's comparison of their last entries. A request and its reply are one step. The replies of
 * one quorum are separate steps, so any other step, a restart included, can fall between them.
 * A step that is never taken is a lost message, a partition or a member that stays down.
 *
 * Parameters:
 *   MEMBERS, TERMS  the cluster size and the highest term
 *   CANDIDATES      members below this index start elections
 *   RESTARTS        restarts of single members
 *   ANY_ROLE        0 bounds the search: member t - 1 is the only candidate of term t, and each
 *                   restart loses the disk of a different member that is never a candidate
 *   POWER_CUTS      restarts of all members at once
 *   LOST_DISKS      members that have lost their disk and not yet caught up, at any one time
 *   OLD_DISKS       how many of those may have an old disk instead of an empty one
 *   GUARD           0: none; 1: the fence alone; 2: the fence and incarnations, as implemented
 *   DAMAGED         1: those disks lose a suffix of the log, and keep their term and vote
 *   FORCED          1: an operator has run force-rejoin, so any majority ends a poll
 */
#define QUORUM (MEMBERS / 2 + 1)
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define EFFECTIVE_TERM(member) MAX(term[member], fence_term[member])
#define ALLOWS_VOTE(voter, candidate_term, candidate_log) \
  (phase[voter] != POLLING && candidate_term > fence_term[voter] && candidate_log >= fence_log[voter])
#define CONFIRMS(member, leader_term) \
  (member < MEMBERS && phase[member % MEMBERS] != POLLING && EFFECTIVE_TERM(member % MEMBERS) <= leader_term)

#define JOINED 0
#define POLLING 1
#define CATCHING_UP 2
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* On disk. */
byte term[MEMBERS];
byte entries[MEMBERS];
byte voted_set;

/* In memory. While a member polls, its fence holds the maximum of the replies so far. */
byte phase[MEMBERS];
byte role[MEMBERS];
byte reply_set[MEMBERS];
byte reliable_count[MEMBERS];
byte fence_term[MEMBERS];
byte fence_log[MEMBERS];
byte own_restart[MEMBERS];
byte known_restarts[MEMBERS];

/* History, for the fault budget and the assertions. */
byte restarted_member[RESTARTS];
byte restart_count;
byte power_cut_count;
byte lost_disk_set;
byte old_disk_set;
byte committed;
byte leader_log[TERMS + 1];

hidden byte counter;
hidden byte other;

inline reset_poll(member) {
  reply_set[member] = 0;
  reliable_count[member] = 0;
  fence_term[member] = 0;
  fence_log[member] = 0
}

inline become_follower(member) {
  role[member] = FOLLOWER;
  reply_set[member] = 0
}

inline adopt_term(member, new_term) {
  if
  :: new_term > term[member] ->
     term[member] = new_term;
     voted_set = voted_set & ~BIT(member);
     become_follower(member)
  :: else
  fi
}

/* IncarnationLog, and what RejoinGuard, RaftSender and FollowerTracker do when it grows. */
inline learn_restarts(member, restarts) {
  for (counter : 0 .. RESTARTS - 1) {
    if
    :: GUARD == 2 && HAS(restarts & ~known_restarts[member], counter) ->
       known_restarts[member] = known_restarts[member] | BIT(counter);
       if
       :: phase[member] == POLLING -> reset_poll(member)
       :: role[member] == CANDIDATE -> become_follower(member)
       :: role[member] == LEADER && restarted_member[counter] != member ->
          reply_set[member] = reply_set[member] & ~BIT(restarted_member[counter])
       :: else
       fi
    :: else
    fi
  }
}

inline lose_memory(member) {
  become_follower(member);
  reset_poll(member);
  own_restart[member] = 0;
  known_restarts[member] = 0;
  phase[member] = (GUARD == 0 -> CATCHING_UP : POLLING)
}

inline restart(member) {
  lose_memory(member);
  restarted_member[restart_count] = member;
  own_restart[member] = BIT(restart_count);
  known_restarts[member] = own_restart[member];
  restart_count++
}

/* Rolls the disk back to before any entry of old_term and, unless keeps_term, any vote in it. */
inline roll_back(member, old_term, keeps_term) {
  restart(member);
  entries[member] = entries[member] & (BIT(old_term) - 1);
  if
  :: !keeps_term ->
     term[member] = old_term;
     voted_set = voted_set & ~BIT(member)
  :: else
  fi;
  lost_disk_set = lost_disk_set | BIT(member)
}

/* Leader completeness: every leader has the committed entries of all earlier terms. */
inline check_leaders() {
  for (counter : 1 .. TERMS) {
    assert(leader_log[counter] == 0 || (committed & (BIT(counter) - 1) & ~leader_log[counter]) == 0)
  }
}

#define self (_pid / MEMBERS)
#define peer (_pid % MEMBERS)
#define MAY_RESTART (restart_count < RESTARTS && (ANY_ROLE || self == CANDIDATES + restart_count))
#define MAY_LOSE_DISK (MAY_RESTART && COUNT(lost_disk_set | BIT(self)) <= LOST_DISKS)

/* One process for each ordered pair of members. The pair (m, m) takes the local steps of m. */
active [MEMBERS * MEMBERS] proctype step() {
end:
  do
  /* Start an election. The candidate's own vote is subject to its fence. */
  :: d_step {
       self == peer && self < CANDIDATES && role[self] != LEADER && EFFECTIVE_TERM(self) < TERMS &&
       (ANY_ROLE || EFFECTIVE_TERM(self) == self) &&
       ALLOWS_VOTE(self, EFFECTIVE_TERM(self) + 1, entries[self]) ->
       term[self] = EFFECTIVE_TERM(self) + 1;
       voted_set = voted_set | BIT(self);
       role[self] = CANDIDATE;
       reply_set[self] = BIT(self)
     }
  /* Receive a vote. */
  :: d_step {
       self != peer && role[self] == CANDIDATE && ALLOWS_VOTE(peer, term[self], entries[self]) &&
       (term[self] > term[peer] || (term[self] == term[peer] && !HAS(voted_set, peer))) &&
       entries[self] >= entries[peer] ->
       adopt_term(peer, term[self]);
       voted_set = voted_set | BIT(peer);
       reply_set[self] = reply_set[self] | BIT(peer);
       learn_restarts(self, known_restarts[peer]);
       if
       :: COUNT(reply_set[self]) >= QUORUM ->
          /* Election safety: at most one leader in a term. */
          assert(leader_log[term[self]] == 0);
          role[self] = LEADER;
          entries[self] = entries[self] | BIT(term[self]);
          leader_log[term[self]] = entries[self];
          reply_set[self] = BIT(self);
          check_leaders();
          skip
       :: else
       fi
     }
  /* Replicate the log, and commit it once a quorum has acknowledged it. */
  :: d_step {
       self != peer && role[self] == LEADER && CONFIRMS(peer, term[self]) ->
       adopt_term(peer, term[self]);
       become_follower(peer);
       entries[peer] = entries[self];
       learn_restarts(self, known_restarts[peer]);
       reply_set[self] = reply_set[self] | BIT(peer);
       if
       :: COUNT(reply_set[self]) >= QUORUM ->
          committed = committed | BIT(term[self]);
          check_leaders();
          skip
       :: else
       fi
     }
  /* Poll one member: RejoinGuard.updateFence and isSufficient. */
  :: d_step {
       self != peer && phase[self] == POLLING && !HAS(reply_set[self], peer) ->
       learn_restarts(peer, own_restart[self]);
       learn_restarts(self, known_restarts[peer]);
       reply_set[self] = reply_set[self] | BIT(peer);
       fence_term[self] = MAX(fence_term[self], (phase[peer] == POLLING -> term[peer] : EFFECTIVE_TERM(peer)));
       fence_log[self] = MAX(fence_log[self], entries[peer]);
       reliable_count[self] = reliable_count[self] + (GUARD == 1 || phase[peer] == JOINED);
       if
       :: COUNT(reply_set[self]) == MEMBERS - 1 || reliable_count[self] >= QUORUM ||
          (FORCED && COUNT(reply_set[self]) >= QUORUM - 1) ->
          phase[self] = CATCHING_UP;
          reply_set[self] = 0;
          reliable_count[self] = 0
       :: else
       fi
     }
  /* Join: the member has the committed log of a leader that passes a read barrier. */
  :: d_step {
       phase[self] == CATCHING_UP && role[peer] == LEADER && HAS(committed, term[peer]) &&
       entries[self] == entries[peer] &&
       CONFIRMS(0, term[peer]) + CONFIRMS(1, term[peer]) + CONFIRMS(2, term[peer]) +
          CONFIRMS(3, term[peer]) + CONFIRMS(4, term[peer]) >= QUORUM ->
       phase[self] = JOINED;
       lost_disk_set = lost_disk_set & ~BIT(self);
       old_disk_set = old_disk_set & ~BIT(self)
     }
  /* Restart with an intact, an empty or an old disk. For old disks, peer selects the term. */
  :: d_step { self == peer && ANY_ROLE && MAY_RESTART -> restart(self) }
  :: d_step { self == peer && MAY_LOSE_DISK -> roll_back(self, 0, 0) }
  :: d_step {
       peer <= term[self] && MAY_LOSE_DISK && COUNT(old_disk_set | BIT(self)) <= OLD_DISKS ->
       roll_back(self, peer, DAMAGED);
       old_disk_set = old_disk_set | BIT(self)
     }
  :: d_step {
       _pid == 0 && power_cut_count < POWER_CUTS ->
       power_cut_count++;
       for (other : 0 .. MEMBERS - 1) {
         lose_memory(other)
       }
       skip
     }
  od
}
