/* An experiment that the protocol does not use. journal/hold.md has the reasons.
 *
 * A cohort with a backlog certifies a hold: an end time in its state. Members flag every checkpoint before that time,
 * so a provider that has the certificate omits its passes until shortly before it, those to a successor too.
 * As in flag.pml, no complete snapshot may exclude a provider that is trying, although no coordinator saves its write.
 *
 * The model follows one honest signer of that snapshot, and assumes lock.pml and flag.pml. Any number of holds,
 * refusals, restarts and handovers happen in any order. Liars withhold and replay certificates and evidence.
 * Times are in ticks of 5 s, and count down unless they are ages. */
#define HOLD_DURATION 12
#define FINAL_PASS_LEAD 3
/* A provider repeats a refused pass after RETRY_PERIOD, and an acknowledged one after ESCALATION_INTERVAL. */
#define RETRY_PERIOD 2
#define ESCALATION_INTERVAL 3
#define DISCOVERY_PERIOD 1
#define NONE 99

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define count_down(time) time = (time > 0 && time != NONE -> time - 1 : time)

/* hold_time is the time from the scheduled escalation to the deadline. */
byte hold_time;

/* The provider is owed a listing in owed_in. It makes no pass for omits_for. */
byte owed_in = NONE, passes_in, omits_for;

/* The certified hold ends in hold_left. The locks cover it only for locked_hold_left, until the next tick. */
byte hold_left, locked_hold_left;
/* backlog_age is the age of the latest evidence with an honest signature. */
byte backlog_age = HOLD_DURATION;
/* A gap makes checkpoints incomplete for gap_left, but expires no timer. */
byte gap_left;
bool is_replaced_cohort_running;

/* The member's timer expires in overdue_in. It flags all checkpoints for recovers_in. */
byte overdue_in = NONE, recovers_in;
/* For retried_in, the member accounts for a lost write that is overdue in lost_overdue_in. */
byte retried_in, lost_overdue_in;
/* These are set if the timer, or the period of losses, started before the end of a hold or a recovery. */
bool is_timer_in_hold, is_loss_in_hold, is_refusing;

#ifdef WITHOUT_EXPIRED_TIMERS
#define is_timer_expired (overdue_in == 0)
#else
#define is_timer_expired (overdue_in == 0 || overdue_in != NONE && is_timer_in_hold)
#endif
#ifdef WITHOUT_EXPIRED_LOSSES
#define is_loss_expired (retried_in > 0 && lost_overdue_in == 0)
#else
#define is_loss_expired (retried_in > 0 && (lost_overdue_in == 0 || is_loss_in_hold))
#endif
#define is_flagged (locked_hold_left > 0 || gap_left > 0 || recovers_in > 0 || is_timer_expired || is_loss_expired)

inline account_for_losses() {
  lost_overdue_in = (retried_in > 0 -> lost_overdue_in : hold_time);
  retried_in = RETRY_PERIOD + 1
}

/* A watermark, or a successor's shorter timers, preserve the earliest deadline. */
inline lose_timer() {
  account_for_losses();
  lost_overdue_in = (recovers_in > 0 -> 0 : min(lost_overdue_in, overdue_in));
#ifndef WITHOUT_EXPIRED_WATERMARK
  is_loss_in_hold = is_loss_in_hold || is_timer_in_hold;
#endif
  overdue_in = NONE;
  is_timer_in_hold = false
}

inline omit_passes(certified_hold_left) {
#ifdef WITHOUT_FINAL_PASS_LEAD
  omits_for = max(omits_for, certified_hold_left)
#else
  omits_for = max(omits_for, certified_hold_left - FINAL_PASS_LEAD)
#endif
}

inline hand_over() {
  lose_timer();
  passes_in = min(passes_in, DISCOVERY_PERIOD)
}

inline make_pass() {
  if
  :: is_refusing -> passes_in = RETRY_PERIOD
  :: else ->
    passes_in = ESCALATION_INTERVAL;
    overdue_in = min(overdue_in, (recovers_in > 0 -> 0 : (retried_in > 0 -> lost_overdue_in : hold_time)));
    is_timer_in_hold = is_timer_in_hold || is_loss_in_hold
  fi
}

inline finish_tick() {
  if
  :: owed_in != NONE && omits_for == 0 && passes_in == 0 -> make_pass()
  :: else
  fi;
  is_timer_in_hold = overdue_in != NONE && (is_timer_in_hold || hold_left > 0);
  is_loss_in_hold = retried_in > 0 && (is_loss_in_hold || hold_left > 0 || recovers_in > 0);
  assert(owed_in != 0 || is_flagged);
  /* Liars alone buy no flag. */
  assert(hold_left == 0 || backlog_age < HOLD_DURATION);

  passes_in = (omits_for > 0 -> 0 : passes_in);
  count_down(owed_in); count_down(passes_in); count_down(omits_for); count_down(hold_left); count_down(gap_left);
  count_down(overdue_in); count_down(recovers_in); count_down(retried_in); count_down(lost_overdue_in);
  lost_overdue_in = (retried_in > 0 -> lost_overdue_in : 0);
  is_loss_in_hold = is_loss_in_hold && retried_in > 0;
  locked_hold_left = hold_left;
  backlog_age = min(backlog_age + 1, HOLD_DURATION);
  is_refusing = false
}

active proctype run_cohort() {
  if
  :: hold_time = 0 /* a renewal of a 30 s lease */
  :: hold_time = 1 /* a renewal of a 60 s lease */
  :: hold_time = 4 /* a later deadline */
  fi;
  do
  :: d_step { finish_tick() }
  :: d_step { owed_in == NONE -> owed_in = hold_time }
  :: d_step { backlog_age = 0; hold_left = HOLD_DURATION }
#ifdef WITHOUT_DATED_EVIDENCE
  /* A liar proposes old evidence again. */
  :: d_step { backlog_age < HOLD_DURATION -> hold_left = HOLD_DURATION }
#endif
#ifdef WITHOUT_LOCK_DELAY
  :: d_step { omit_passes(hold_left) }
#else
  :: d_step { omit_passes(locked_hold_left) }
#endif
  :: d_step { is_refusing = true; account_for_losses() }
  :: d_step { /* A restarted member catches up to the certified state. */
    lose_timer();
#ifdef WITHOUT_CERTIFIED_HOLD
    hold_left = 0; locked_hold_left = 0
#endif
  }
  :: d_step { /* The successor imports a seal, which covers every certified vector. */
    recovers_in = max(recovers_in, (is_flagged || hold_left > 0 -> DISCOVERY_PERIOD + 1 : 0));
    hand_over();
    locked_hold_left = hold_left;
#ifdef WITHOUT_IMPORTED_HOLD
    hold_left = 0; locked_hold_left = 0
#endif
  }
  :: d_step { /* The cohort misses the header. Its successor has a gap, and must assume a hold. */
    hand_over();
#ifdef WITHOUT_ASSUMED_HOLD
    hold_left = 0;
#else
    hold_left = HOLD_DURATION;
#endif
    locked_hold_left = hold_left; gap_left = HOLD_DURATION; backlog_age = 0;
    is_replaced_cohort_running = true
  }
#ifdef WITHOUT_ACTIVATION_CHECK
  /* The provider accepts a hold that the replaced cohort certified after the successor's activation. */
  :: d_step { is_replaced_cohort_running -> omit_passes(HOLD_DURATION) }
#endif
  od
}
