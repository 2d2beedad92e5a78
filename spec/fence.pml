/* An epoch never has both a fence with date S and a quorum of extensions dated after S.
 *
 * Witnesses are interchangeable, so the model counts the honest ones in each state, at the real
 * size. The liars sign both statements. One further witness at a time may be rolled back. */
#define WITNESS_COUNT 160
#define FAULT_LIMIT 53
#define LIAR_COUNT (FAULT_LIMIT - 1)
#define MAX_ROLLBACK_COUNT 3

#ifdef WITHOUT_FENCE_QUORUM
#define FENCE_SIZE 95
#else
#define FENCE_SIZE 96
#endif
#ifdef WITHOUT_EXTENSION_QUORUM
#define EXTENSION_SIZE 107
#else
#define EXTENSION_SIZE (WITNESS_COUNT + FAULT_LIMIT + 1 - 96)
#endif

/* Witnesses by what they have signed and remember. */
byte uncommitted_count = WITNESS_COUNT - LIAR_COUNT, extended_count, fenced_count;
/* Witnesses whose disk has lost the signature. */
byte lost_extension_count, lost_fence_count, rollback_count;
bool has_broken_promise;
byte extension_signer_count = LIAR_COUNT, fence_signer_count = LIAR_COUNT;

active proctype run_witnesses() {
  do
  :: assert(extension_signer_count < EXTENSION_SIZE || fence_signer_count < FENCE_SIZE)
  :: d_step { uncommitted_count > 0 -> uncommitted_count--; extended_count++; extension_signer_count++ }
  :: d_step { uncommitted_count > 0 -> uncommitted_count--; fenced_count++; fence_signer_count++ }
  :: d_step { extended_count > 0 && rollback_count < MAX_ROLLBACK_COUNT -> rollback_count++; extended_count--; lost_extension_count++ }
  :: d_step { fenced_count > 0 && rollback_count < MAX_ROLLBACK_COUNT -> rollback_count++; fenced_count--; lost_fence_count++ }
#ifdef WITHOUT_EXTENSION_DATE_CHECK
  :: d_step { extended_count > 0 -> extended_count--; fence_signer_count++ }
#endif
#ifdef WITHOUT_FENCE_PROMISE
  :: d_step { fenced_count > 0 -> fenced_count--; extension_signer_count++ }
#endif
  /* A restarted witness assumes that it signed an extension just before the restart. */
#ifdef WITHOUT_RESTART_DATE
  :: d_step { lost_extension_count > 0 -> lost_extension_count--; fence_signer_count++ }
#endif
  /* A witness that lost its promise counts as faulty for the term, so only one can. Without fsync, any crash loses it. */
#ifdef WITHOUT_PROMISE_SYNC
  :: d_step { lost_fence_count > 0 -> lost_fence_count--; extension_signer_count++ }
#else
  :: d_step { lost_fence_count > 0 && !has_broken_promise -> has_broken_promise = true; extension_signer_count++ }
#endif
  od
}
