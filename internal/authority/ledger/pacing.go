package ledger

import (
	"maps"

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
	return l.state.TicketQueues.getNextIssueTime(l.findActiveOwner(claim), l.state.Time) > l.state.Time+maxTicketDelay
}

// queueTicket returns the issue time of the new ticket of claim, or 0 if it need not wait.
func (l *Ledger) queueTicket(claim *Claim) (issuesAt int64) {
	queues, cohortIndex := l.state.TicketQueues, l.findActiveOwner(claim)
	queues[cohortIndex] = queues.getNextIssueTime(cohortIndex, l.state.Time)
	if queues[cohortIndex] <= l.state.Time {
		return 0
	}
	return queues[cohortIndex]
}

// GetIssueTime returns the time before which no authority signs the result of GetTicket.
func (l *Ledger) GetIssueTime(claim *Claim) int64 {
	return l.state.Members[claim.Key].getSlot(*claim.Topic).IssuesAt
}
