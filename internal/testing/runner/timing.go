package runner

import (
	"context"

	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/process"
)

func listPhaseNames() (names []string) {
	for _, phase := range trace.ListPhases() {
		names = append(names, phase.String())
	}
	return names
}

func convertTrace(summary trace.Summary) *history.Trace {
	convertRequests := func(requests trace.Requests) history.Requests {
		return history.Requests{ReplyTime: requests.ReplyTime.Microseconds(), IsHedged: requests.IsHedged}
	}
	converted := &history.Trace{Phases: map[string]int64{}, CallCount: summary.CallCount, Pin: convertRequests(summary.Pin), Fetch: convertRequests(summary.Fetch)}
	for phase, duration := range summary.Durations {
		if microseconds := duration.Microseconds(); microseconds > 0 {
			converted.Phases[trace.Phase(phase).String()] = microseconds
		}
	}
	return converted
}

// getMachineIndex returns the index of this host in history.Run.Hosts. The loopback hosts of a local run are one machine.
func (e *environment) getMachineIndex() int {
	if len(e.HostNames) == 0 {
		return 0
	}
	return e.network.hostIndex
}

// sampleMachine records the counters of this machine until ctx ends.
func (s *supervisor) sampleMachine(ctx context.Context) {
	startedAt := s.history.Now()
	for isLast := false; !isLast; {
		isLast = !s.sleepUntil(ctx, (s.getOffset() + samplingInterval).Round(samplingInterval))
		counters, err := process.MeasureMachine(s.Hosts[s.network.hostIndex])
		if err != nil {
			s.logger.Warn("the report will lack this machine's further usage", "error", err)
			return
		}
		s.history.Write(history.Event{Machine: &history.Machine{Time: s.history.Now(), Host: s.getMachineIndex(), StartedAt: startedAt, MachineCounters: counters}})
	}
}
