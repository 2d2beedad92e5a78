package api

import (
	"context"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/health"
)

const (
	// probeTimeout bounds each network request of a diagnostic operation.
	probeTimeout = 5 * time.Second
	// reprobeInterval bounds how much a cohort's result ages while another cohort's lookup is pending.
	reprobeInterval = time.Second
)

// CohortList holds all cohorts of the active generation, in index order.
type CohortList struct {
	Cohorts []Cohort `json:"cohorts"`
}

// Cohort describes a cohort by its latest certificate. Status is that of a lookup that depends on it.
// SignerCount and RecordCount are 0 for a cohort that holds only leaves of split topics.
type Cohort struct {
	Index           int    `json:"index"`
	Status          Status `json:"status"`
	Reason          string `json:"reason,omitempty"`
	Size            int    `json:"size"`
	SignerCount     int    `json:"signer_count"`
	RecordCount     uint32 `json:"record_count"`
	AgeMilliseconds int64  `json:"age_ms"`

	certifiedAt int64
}

// ListCohorts implements Service.
func (l *Local) ListCohorts(ctx context.Context) (*CohortList, error) {
	header, err := l.resolveHeader(ctx)
	if err != nil {
		return nil, err
	}
	cohorts := make([]Cohort, header.Layout.CohortCount)
	ctx, cancel := context.WithCancel(ctx)
	var firstProbes, probes sync.WaitGroup
	for index, topic := range health.ListProbeTopics(&header.Layout) {
		firstProbes.Add(1)
		probes.Go(func() {
			cohorts[index] = l.probeCohort(ctx, index, header.Cohorts[index].Size, topic)
			firstProbes.Done()
			for request.Sleep(ctx, reprobeInterval) == nil {
				if cohort := l.probeCohort(ctx, index, header.Cohorts[index].Size, topic); ctx.Err() == nil {
					cohorts[index] = cohort
				}
			}
		})
	}
	firstProbes.Wait()
	cancel()
	probes.Wait()
	for index := range cohorts {
		cohorts[index].AgeMilliseconds = computeAge(cohorts[index].certifiedAt, l.peer.Now())
	}
	return &CohortList{Cohorts: cohorts}, nil
}

func (l *Local) resolveHeader(ctx context.Context) (*epoch.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	header, err := l.peer.Resolver().ResolveActiveHeader(ctx)
	if err != nil {
		return nil, NewError(StatusRefused, "%v", err)
	}
	return header, nil
}

func (l *Local) probeCohort(ctx context.Context, index, size int, topic record.TopicID) Cohort {
	probe := health.ProbeCohort(ctx, l.peer.ProbeSeeker(), index, topic)
	return Cohort{
		Index: index, Status: Status(probe.Status), Reason: probe.Reason, Size: size,
		SignerCount: probe.SignerCount, RecordCount: probe.RecordCount, certifiedAt: probe.CertifiedAt,
	}
}
