package ledger

import (
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// A first record that waits in its cohort is escalated to every member again and again, whereas a provider that
// waits for its ticket costs the cohort nothing. So each cohort's new tickets are issued in the order of their
// grants, at the rate at which it saves first records. Durations are in milliseconds.
const (
	// ticketInterval is the time in which nine honest lanes carry a record of 400 bytes with its ticket.
	ticketInterval = 6
	// The tickets of ticketBurstDuration are issued at once. Their records are saved before they are escalated.
	ticketBurstDuration = 2_400
	// Claims are deferred while a new ticket would wait for longer than maxTicketDelay. The queue then holds
	// more than the default cohort_capacity, so the cohort is relieved before most of its writes arrive.
	maxTicketDelay = 24_000
	// An origin with n waiting tickets gets another only if that waits for at most maxSharedDelay/n, so origins
	// without one come first. A flood from k origins delays them by at most maxSharedDelay + k × ticketInterval.
	maxSharedDelay = 600
)

// ticketQueues holds, by cohort index, the issue time of the last new ticket as if there were no burst.
type ticketQueues map[int]int64

// getNextIssueTime returns a time before now while the cohort has some of its burst left.
func (q ticketQueues) getNextIssueTime(cohortIndex int, now int64) int64 {
	return max(q[cohortIndex], now-ticketBurstDuration) + ticketInterval
}

func (q ticketQueues) removeIdle(now int64) {
	maps.DeleteFunc(q, func(_ int, issuesAt int64) bool { return issuesAt <= now-ticketBurstDuration })
}

// waitingTickets holds, by origin, the issue times of the tickets that had to wait.
type waitingTickets map[origin][]int64

func (w waitingTickets) listIssueTimes(o origin, now int64) []int64 {
	return slices.DeleteFunc(slices.Clone(w[o]), func(issuesAt int64) bool { return issuesAt <= now })
}

func (w *waitingTickets) addTicket(o origin, issuesAt, now int64) {
	if *w == nil {
		*w = make(waitingTickets)
	}
	(*w)[o] = append(w.listIssueTimes(o, now), issuesAt)
}

func (w waitingTickets) removeIdle(now int64) {
	maps.DeleteFunc(w, func(_ origin, issueTimes []int64) bool { return slices.Max(issueTimes) <= now })
}

// findActiveOwner returns the index of the cohort to which the record of claim would go now, or 0 before the first header.
func (l *Ledger) findActiveOwner(claim *Claim) int {
	headers := l.listUpcomingHeaders()
	if len(headers) == 0 {
		return 0
	}
	layout := &headers[0].Layout
	return layout.FindCohort(layout.FindShard(*claim.Topic, epoch.ComputePosition(*claim.Topic, claim.Key)))
}

func (l *Ledger) isTicketQueueFull(claim *Claim) bool {
	now := l.state.Time
	delay := l.state.TicketQueues.getNextIssueTime(l.findActiveOwner(claim), now) - now
	return delay > maxTicketDelay || delay*int64(len(l.state.WaitingTickets.listIssueTimes(l.computeOrigin(claim), now))) > maxSharedDelay
}

// queueTicket returns the issue time of the new ticket of claim, or 0 if it need not wait.
func (l *Ledger) queueTicket(claim *Claim) (issuesAt int64) {
	queues, cohortIndex := l.state.TicketQueues, l.findActiveOwner(claim)
	queues[cohortIndex] = queues.getNextIssueTime(cohortIndex, l.state.Time)
	if queues[cohortIndex] <= l.state.Time {
		return 0
	}
	if o := l.computeOrigin(claim); o != uncappedOrigin && l.Policy().HasVersion3() {
		l.state.WaitingTickets.addTicket(o, queues[cohortIndex], l.state.Time)
	}
	return queues[cohortIndex]
}

// GetIssueTime returns the time before which no authority signs the result of GetTicket.
func (l *Ledger) GetIssueTime(claim *Claim) int64 {
	return l.state.Members[claim.Key].getSlot(*claim.Topic).IssuesAt
}

func (l *Ledger) removeIdleQueues() {
	l.state.TicketQueues.removeIdle(l.state.Time)
	l.state.WaitingTickets.removeIdle(l.state.Time)
}
