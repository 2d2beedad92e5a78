/* A snapshot covers every receipt that existed before any honest clock reached its timestamp, and a
 * seal covers every receipt, earlier or later.
 *
 * Vectors compare lane by lane, so one lane suffices, and by lane.pml a sequence identifies its
 * batch. The model follows one write and one snapshot timestamp. A vector is 1 if it covers the
 * write's batch, and 0 otherwise. */
#include "cohort.inc"

/* Request 0 asks for a receipt: vector 1 at any timestamp. Request 1 omits the write: vector 0, as
 * the snapshot or as a seal. */
#define RECEIPT 0
#define OMISSION 1

bool omission_is_seal;
bit lock[MEMBER_COUNT];
/* lock_at_timestamp is the lock when the member's clock reached the snapshot's timestamp. */
bit lock_at_timestamp[MEMBER_COUNT];
bool is_sealed[MEMBER_COUNT];
byte members_past_timestamp;
bool is_saved, is_saved_before_timestamp, has_snapshot_without_write, has_seal_without_write;
hidden byte replier;

#ifdef WITHOUT_LOCK_CHECK
#define get_snapshot_lock(member) 0
#else
#define get_snapshot_lock(member) lock_at_timestamp[member]
#endif

#ifdef WITHOUT_FINAL_LOCK
#define get_seal_lock(member) lock_at_timestamp[member]
#else
#define get_seal_lock(member) lock[member]
#endif

#ifdef WITHOUT_SEALED_STATE
#define signs_unsealed(member) !is_restarting(member)
#else
#define signs_unsealed(member) (!is_restarting(member) && !is_sealed[member])
#endif

inline add_signature(member, request) {
  signers[request] = signers[request] | 1 << member;
  is_saved = is_saved || is_certified(RECEIPT);
  is_saved_before_timestamp = is_saved_before_timestamp || is_saved && members_past_timestamp == 0;
  has_snapshot_without_write = has_snapshot_without_write || is_certified(OMISSION) && !omission_is_seal;
  has_seal_without_write = has_seal_without_write || is_certified(OMISSION) && omission_is_seal;
  assert(!(is_saved_before_timestamp && has_snapshot_without_write));
  assert(!(is_saved && has_seal_without_write))
}

inline adopt_replies(member, repliers) {
  for (replier : 0 .. MEMBER_COUNT - 1) {
#ifndef WITHOUT_LOCK_ADOPTION
    lock[member] = lock[member] | contains(repliers, replier) & lock[replier];
#endif
#ifndef WITHOUT_HEADER_ADOPTION
    is_sealed[member] = is_sealed[member] || contains(repliers, replier) && is_sealed[replier];
#endif
  }
  /* The adopted lock also applies to timestamps that passed during the restart. */
#ifndef WITHOUT_BACKDATED_LOCK
  lock_at_timestamp[member] = lock[member] & contains(members_past_timestamp, member)
#endif
}

active [MEMBER_COUNT] proctype run_member() {
end:
  do
  :: d_step {
      !contains(members_past_timestamp, _pid);
      members_past_timestamp = members_past_timestamp | 1 << _pid;
      lock_at_timestamp[_pid] = lock[_pid]
    }
  /* The sealing header arrives at any time, or never. */
  :: is_sealed[_pid] = true
  :: d_step {
      signs_unsealed(_pid);
      lock[_pid] = 1;
      add_signature(_pid, RECEIPT)
    }
  :: d_step {
#ifdef WITHOUT_SIGNING_WINDOW
      !omission_is_seal && signs_unsealed(_pid) && lock[_pid] == 0;
#else
      !omission_is_seal && signs_unsealed(_pid) && contains(members_past_timestamp, _pid) && get_snapshot_lock(_pid) == 0;
#endif
      add_signature(_pid, OMISSION)
    }
  :: d_step {
      omission_is_seal && !is_restarting(_pid) && is_sealed[_pid] && get_seal_lock(_pid) == 0;
      add_signature(_pid, OMISSION)
    }
  :: d_step {
      can_roll_back;
      restarting_members = restarting_members | 1 << _pid;
      lock[_pid] = 0;
      lock_at_timestamp[_pid] = 0;
      is_sealed[_pid] = false
    }
  recover_from_any_set(_pid)
  od
}

active proctype run_coordinator() {
  do
  :: signers[RECEIPT] = 0
  :: d_step {
      signers[OMISSION] = 0;
      omission_is_seal = !omission_is_seal
    }
  od
}
