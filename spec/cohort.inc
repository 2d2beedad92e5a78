/* The cohort of lane.pml and lock.pml: five seats with a quorum of four, so two quorums share three.
 * One seat lies. It signs everything and reports anything, so it has no state here. Of the four
 * honest members, one at a time may be rolled back, any number of times. That leaves two quorums
 * one correct member in common, as 53 faults do among 160 seats.
 *
 * The coordinator lies too. It keeps two requests open at a time, and replaces them at will. A
 * request is closed once no honest clock is within its signing window. */
#define MEMBER_COUNT 4
#define REQUEST_COUNT 2

#ifdef WITHOUT_QUORUM
#define HONEST_QUORUM_SIZE 2
#else
#define HONEST_QUORUM_SIZE 3
#endif

#define contains(set, element) (((set) >> (element)) & 1)
#define count_members(set) (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3))
#define max(a, b) ((a) > (b) -> (a) : (b))

byte signers[REQUEST_COUNT];
byte restarting_members;

#define is_certified(request) (count_members(signers[request]) >= HONEST_QUORUM_SIZE)
#define is_restarting(member) contains(restarting_members, member)

/* Without fsync, every crash is a rollback. */
#ifdef WITHOUT_SYNC
#define can_roll_back true
#else
#define can_roll_back (restarting_members == 0)
#endif

/* A restarted member waits until every request that it can have signed is closed. */
#ifdef WITHOUT_RESTART_DELAY
#define has_waited(member) true
#else
#define has_waited(member) !contains(signers[0] | signers[1], member)
#endif

/* The member's own reply and the liar's count toward the quorum of replies. */
#ifdef WITHOUT_RESTART_QUORUM
#define MIN_REPLY_COUNT (HONEST_QUORUM_SIZE - 1)
#else
#define MIN_REPLY_COUNT HONEST_QUORUM_SIZE
#endif

#define can_recover(member, repliers) (is_restarting(member) && has_waited(member) && count_members(repliers) >= MIN_REPLY_COUNT)

/* Expands to one option of a do loop for each set of two or more repliers. */
#define recover_from(member, repliers) :: d_step { can_recover(member, repliers) -> adopt_replies(member, repliers); restarting_members = restarting_members & ~(1 << member) }
#define recover_from_any_set(member) \
  recover_from(member, 3) recover_from(member, 5) recover_from(member, 6) recover_from(member, 9) \
  recover_from(member, 10) recover_from(member, 12) recover_from(member, 7) recover_from(member, 11) \
  recover_from(member, 13) recover_from(member, 14) recover_from(member, 15)
