package host

import (
	"math"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/fence"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/protocol/cohort/manifest"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

// hostedSeat connects a seat to its log, its waiting providers, the witnesses and the manifests.
type hostedSeat struct {
	description local.Seat
	peer        *local.Peer
	witnesses   *fence.Agent
	id          epoch.CohortID
	info        *epoch.CohortInfo
	startedAt   int64

	core        *seat.Seat
	writer      logWriter
	submissions submissionQueue
	certifier   *manifest.Certifier // nil unless the cohort has manifests
	reporter    *manifest.Reporter  // nil unless the seat is a coordinator
	// reportedView is the view whose shards the reporter has seen.
	reportedView *seat.View
	// reportsAt is the reporter's deadline.
	reportsAt int64
	deadline  int64
}

// markDue makes the next Advance of the host advance the seat.
func (s *hostedSeat) markDue() { s.deadline = math.MinInt64 }

func (s *hostedSeat) observeDirectory() {
	s.core.ObserveHeaders(s.peer.Now)
	if s.certifier != nil && !s.core.View().IsSealed {
		s.certifier.PrefetchDescriptors()
	}
	s.reportedView = nil
	s.markDue()
}

func (s *hostedSeat) advance(output *Output) (deadline int64) {
	if s.peer.Now < s.deadline {
		return s.deadline
	}
	s.deadline = s.advanceCore(output)
	if write, isStarted := s.writer.startWrite(s.completeWrite); isStarted {
		output.Writes = append(output.Writes, write)
	}
	view := s.core.View()
	s.deadline = min(s.deadline, s.submissions.sendReplies(view))
	if !view.IsSealed {
		s.deadline = min(s.deadline, s.witnesses.MaintainExtension(s.info))
	}
	if s.reporter != nil && !s.core.IsInherited() {
		if view != s.reportedView || s.peer.Now >= s.reportsAt {
			s.reportedView, s.reportsAt = view, s.reporter.SendReports(view.GetIndexProof)
		}
		s.deadline = min(s.deadline, s.reportsAt)
	}
	if s.certifier != nil {
		s.deadline = min(s.deadline, s.certifier.Advance(view.SealsAt))
	}
	return s.deadline
}

// advanceCore runs the core until it sends no further message to itself.
func (s *hostedSeat) advanceCore(output *Output) (deadline int64) {
	for hasInput := true; hasInput; {
		hasInput = false
		result := s.core.Advance(s.peer.Now)
		deadline = result.Deadline
		for _, call := range result.Calls {
			output.Fetches = append(output.Fetches, Fetch{call, s.id})
		}
		output.Offenses = append(output.Offenses, result.Offenses...)
		output.HeaderHolders = append(output.HeaderHolders, result.HeaderHolders...)
		output.ClaimedTime = max(output.ClaimedTime, result.ClaimedTime)
		s.writer.enqueue(&result)
		for _, m := range append(s.writer.takeReleased(), result.Messages...) {
			output.Messages = append(output.Messages, m)
			if m.IsLocal {
				hasInput = true
				_ = s.core.HandleEnvelope(s.peer.Now, m.Envelope) // the seat's own message is valid
			}
		}
	}
	return deadline
}

func (s *hostedSeat) completeWrite(err error) {
	s.writer.finishWrite(err)
	if err != nil {
		s.core.ReportLogFailure()
	}
	s.markDue()
}

func (s *hostedSeat) isRemovable() bool { return s.core.IsRetired() && s.writer.running == nil }
