/* A lane has at most one certified batch per sequence, although its coordinator signs two batches
 * for each sequence and members are rolled back. */
#include "cohort.inc"
#define MAX_SEQUENCE 2

/* The two batches of a sequence, as bits of a set. */
#define FIRST_BATCH 1
#define SECOND_BATCH 2
#define BOTH_BATCHES 3

byte request_sequence[REQUEST_COUNT] = 1;
byte certified_batches[MAX_SEQUENCE + 1];
/* The last vote of each member. After a restart it can name both batches. */
byte voted_sequence[MEMBER_COUNT], voted_batches[MEMBER_COUNT];
hidden byte replier;

/* Request 0 carries a first batch, and request 1 a second. */
#define get_batch(request) (1 << request)

#ifdef WITHOUT_SEQUENCE_CHECK
#define accepts(member, request) true
#else
#define accepts(member, request) (request_sequence[request] > voted_sequence[member] || \
  request_sequence[request] == voted_sequence[member] && get_batch(request) == voted_batches[member])
#endif

/* A member that has seen both batches reports both. */
#ifdef WITHOUT_CONFLICT_IN_REPLY
#define get_reported_batches(member) (voted_batches[member] == BOTH_BATCHES -> FIRST_BATCH : voted_batches[member])
#else
#define get_reported_batches(member) voted_batches[member]
#endif

inline sign_request(member, request) {
  d_step {
    !is_restarting(member) && accepts(member, request);
    voted_sequence[member] = request_sequence[request];
    voted_batches[member] = get_batch(request);
    signers[request] = signers[request] | 1 << member;
    if
    :: is_certified(request) ->
      certified_batches[request_sequence[request]] = certified_batches[request_sequence[request]] | get_batch(request);
      assert(certified_batches[request_sequence[request]] != BOTH_BATCHES)
    :: else
    fi
  }
}

inline adopt_vote(member, sequence, batches) {
  if
  :: sequence > voted_sequence[member] ->
    voted_sequence[member] = sequence;
    voted_batches[member] = batches
#ifndef WITHOUT_CONFLICT_CHECK
  :: sequence == voted_sequence[member] -> voted_batches[member] = voted_batches[member] | batches
#endif
  :: else
  fi
}

inline adopt_replies(member, repliers) {
  for (replier : 0 .. MEMBER_COUNT - 1) {
    if
    :: contains(repliers, replier) -> adopt_vote(member, voted_sequence[replier], get_reported_batches(replier))
    :: else
    fi
  }
}

active [MEMBER_COUNT] proctype run_member() {
end:
  do
  :: sign_request(_pid, 0)
  :: sign_request(_pid, 1)
  :: d_step {
      can_roll_back;
      restarting_members = restarting_members | 1 << _pid;
      voted_sequence[_pid] = 0;
      voted_batches[_pid] = 0
    }
  /* An old disk or the liar's reply holds any batch that the coordinator signed. */
  :: d_step { is_restarting(_pid) -> adopt_vote(_pid, request_sequence[0], FIRST_BATCH) }
  :: d_step { is_restarting(_pid) -> adopt_vote(_pid, request_sequence[1], SECOND_BATCH) }
  recover_from_any_set(_pid)
  od
}

inline open_request(request, sequence) {
  d_step {
    sequence == 1 || certified_batches[sequence - 1] != 0;
    request_sequence[request] = sequence;
    signers[request] = 0
  }
}

active proctype run_coordinator() {
  do
  :: open_request(0, 1)
  :: open_request(0, 2)
  :: open_request(1, 1)
  :: open_request(1, 2)
  od
}
