package seat

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// A pass starts at a random time between its lead and half of that before the cohort starts, in milliseconds.
// The first one moves the state, and the second one what changed meanwhile. A seat that learns of its cohort later starts the first
// at once: the header and the descriptor have arrived at random times, and the largest state needs all of the remaining time.
const (
	firstPassLead  = 24_000
	secondPassLead = 5_000
	// prefetchTargetLead leaves a slow first pass 2 s before the second one.
	prefetchTargetLead = secondPassLead + 2_000
	// A second pass that starts after minSecondPassLead would compete with the seal's round.
	minSecondPassLead = 2_000
)

const (
	prefetchConcurrency = 2
	// maxPrefetchDelay is how long after the cohort's start, in milliseconds, a seat can still prefetch.
	maxPrefetchDelay = 30_000
	// minSecondPassPageCount is the size from which the changes since the first pass can delay an import.
	minSecondPassPageCount = 8
)

// prefetch is the download of one predecessor's state before a coordinator proposes its import.
type prefetch struct {
	source      epoch.CohortID
	passCount   int
	pollTimer   timer
	certificate *snapshot.Certificate // of the current pass
	// needsSeal is set once a pass has ended so late that only the seal is worth another.
	needsSeal bool
	isDone    bool
}

// prefetcher fills the caches of the image fetcher, so that a vote for an import waits for no large download.
// Its last pass fetches the seal while the coordinators do.
type prefetcher struct {
	*environment
	images     *imageFetcher
	prefetches []*prefetch
}

func newPrefetcher(env *environment, images *imageFetcher) *prefetcher {
	p := &prefetcher{environment: env, images: images}
	for _, gap := range env.ancestry.InitialGaps() {
		f := &prefetch{source: gap.Source}
		if p.schedulePass(f, firstPassLead); p.startsAt-p.now < firstPassLead {
			p.startTimer(&f.pollTimer, 1)
		}
		p.prefetches = append(p.prefetches, f)
	}
	return p
}

func (p *prefetcher) schedulePass(f *prefetch, lead int64) {
	lead = max(min(lead, p.startsAt-p.now), 0)
	f.certificate = nil
	p.startTimer(&f.pollTimer, max(p.startsAt-lead+p.random.Int64N(lead/2+1)-p.now, 1))
}

func (p *prefetcher) advance() {
	if p.now >= p.startsAt+maxPrefetchDelay {
		p.prefetches = nil
	}
	for _, f := range p.prefetches {
		switch {
		case f.isDone || p.images.isImportStarted[f.source] || p.store.IsSettled(f.source):
		case f.certificate != nil:
			p.advancePass(f)
		case p.awaitTimer(&f.pollTimer):
			p.pollSource(f)
		}
	}
}

func (p *prefetcher) pollSource(f *prefetch) {
	p.startTimer(&f.pollTimer, p.computeRetryDelay(p.startsAt, repeatDelay, maxPollDelay))
	passCount := f.passCount
	p.startPoll(certificatePoll{
		cohort:      f.source,
		memberCount: 1,
		isUseful: func(offered *snapshot.Certificate) bool {
			return f.certificate == nil && f.passCount == passCount && (offered.Checkpoint.IsSealed() || !f.needsSeal)
		},
		onVerified: func(verified *snapshot.Certificate) { f.certificate = verified },
	})
}

func (p *prefetcher) advancePass(f *prefetch) {
	switch image, isStalled := p.images.requestImage(imageRequest{purpose: forPrefetch, certificate: f.certificate}); {
	case image != nil:
		f.passCount++
		f.isDone = f.certificate.Checkpoint.IsSealed() || image.PageCount() < minSecondPassPageCount
		f.needsSeal = f.passCount >= 2 || p.now >= p.startsAt-minSecondPassLead
		if f.needsSeal {
			f.certificate = nil
			p.startTimer(&f.pollTimer, max(p.startsAt+repeatDelay-p.now, 1))
		} else {
			p.schedulePass(f, secondPassLead)
		}
	case isStalled:
		f.certificate = nil
		p.pollSource(f)
	}
}
