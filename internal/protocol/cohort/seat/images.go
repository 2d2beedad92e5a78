package seat

import (
	"maps"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

const (
	// downloadTimeout, in milliseconds without progress, ends a download. A finished one is kept as long.
	downloadTimeout = 6_000
	// A member that restores a state hedges after restoreHedgeDelay.
	restoreHedgeDelay = 1_500
	// A restore or a prefetch chooses another state after bulkStallDuration without progress. That costs a query for every page.
	bulkStallDuration = 5_000
	// A download that a round waits for has urgentConcurrency queries in flight.
	urgentConcurrency = 4
	// The download of a predecessor's state can have maxInheritanceConcurrency, so that round trips do not decide its duration.
	maxInheritanceConcurrency = 8
)

// imagePurpose says why a seat downloads an image.
type imagePurpose uint8

const (
	forPrefetch imagePurpose = iota
	forProposal
	forVote
	forCertifiedBatch
	forRestore
)

// imageOwner has at most one download, which bounds the downloads that a coordinator can start.
type imageOwner struct {
	purpose imagePurpose
	lane    uint8
	source  epoch.CohortID
	isSeal  bool
}

// imageRequest asks for the state that a verified certificate names.
type imageRequest struct {
	purpose     imagePurpose
	lane        uint8
	certificate *snapshot.Certificate
	// fallbacks are members of the seat's own cohort that have the image even if the certificate's signers are gone.
	fallbacks []netip.AddrPort
}

type imageJob struct {
	*transfer.Download
	inventory merkle.Hash
	source    epoch.CohortID
	owners    []imageOwner
}

// imageFetcher runs the seat's downloads, one per image.
type imageFetcher struct {
	*environment
	jobs   []*imageJob
	caches map[epoch.CohortID]*transfer.Cache
	// isImportStarted holds the cohorts of which an image was requested for another purpose than a prefetch.
	isImportStarted map[epoch.CohortID]bool
}

func newImageFetcher(env *environment) *imageFetcher {
	return &imageFetcher{environment: env, caches: map[epoch.CohortID]*transfer.Cache{}, isImportStarted: map[epoch.CohortID]bool{}}
}

// requestImage returns the image, or nil while it is being downloaded. The caller repeats the request
// until it has the image. isStalled is set if the download has made no progress for a while.
func (f *imageFetcher) requestImage(request imageRequest) (image *transfer.Image, isStalled bool) {
	stallDuration := int64(2_000)
	if request.purpose == forRestore || request.purpose == forPrefetch {
		stallDuration = bulkStallDuration
	}
	checkpoint := &request.certificate.Checkpoint
	if request.purpose != forPrefetch {
		f.isImportStarted[checkpoint.Cohort] = true
	}
	owner := imageOwner{request.purpose, request.lane, checkpoint.Cohort, checkpoint.IsSealed()}
	var job *imageJob
	for _, candidate := range f.jobs {
		candidate.owners = slices.DeleteFunc(candidate.owners, func(other imageOwner) bool { return other == owner })
		if candidate.inventory == checkpoint.Inventory && candidate.source == checkpoint.Cohort {
			job = candidate
		}
	}
	if job == nil {
		if image := f.store.FindImportedImage(checkpoint.Inventory); image != nil {
			return image, false
		}
		job = f.startJob(request)
	}
	job.owners = append(job.owners, owner)
	job.AddFallbacks(request.fallbacks)
	return job.Image(), job.Image() == nil && f.awaitTime(job.ProgressedAt()+stallDuration)
}

// requestImports is requestImage for each import in entries that has a certificate.
func (f *imageFetcher) requestImports(entries *message.Handover, template imageRequest) (images []*transfer.Image, isAnyStalled bool) {
	for _, imported := range entries.Imports {
		if imported.Certificate != nil {
			template.certificate = imported.Certificate
			image, isStalled := f.requestImage(template)
			images = append(images, image)
			isAnyStalled = isAnyStalled || isStalled
		}
	}
	return images, isAnyStalled
}

func (f *imageFetcher) startJob(request imageRequest) *imageJob {
	checkpoint := &request.certificate.Checkpoint
	config := transfer.Config{
		Inventory:   checkpoint.Inventory,
		Scope:       f.scope,
		Cache:       f.openCache(checkpoint.Cohort),
		Concurrency: urgentConcurrency,
		Random:      f.random,
	}
	// The signers of a certified batch hold its images, whereas their source may have retired.
	if cohort := f.Directory.FindCohort(checkpoint.Cohort); cohort != nil && request.purpose != forCertifiedBatch {
		config.Servers = listSigners(cohort, request.certificate)
	}
	if request.purpose == forPrefetch {
		config.Concurrency, config.TargetTime = prefetchConcurrency, f.startsAt-prefetchTargetLead
	} else { // An unfinished prefetch would ask for the same pages at the same time.
		for _, job := range f.jobs {
			job.owners = slices.DeleteFunc(job.owners, func(owner imageOwner) bool { return owner.purpose == forPrefetch && owner.source == checkpoint.Cohort })
		}
	}
	if request.purpose == forRestore {
		config.MinHedgeDelay = restoreHedgeDelay
	} else {
		config.MaxConcurrency = maxInheritanceConcurrency
	}
	job := &imageJob{Download: transfer.NewDownload(f.now, config), inventory: checkpoint.Inventory, source: checkpoint.Cohort}
	f.jobs = append(f.jobs, job)
	return job
}

func (f *imageFetcher) openCache(source epoch.CohortID) *transfer.Cache {
	if f.caches[source] == nil {
		f.caches[source] = transfer.NewCache(f.computeHead().State)
	}
	return f.caches[source]
}

func (f *imageFetcher) advance() {
	if len(f.jobs)+len(f.caches) == 0 {
		return
	}
	f.jobs = slices.DeleteFunc(f.jobs, func(job *imageJob) bool {
		hasEnded := f.awaitTime(job.ProgressedAt() + downloadTimeout)
		if hasEnded && job.Image() == nil {
			f.wakeAt(f.now + 1) // an owner that still needs the image starts again
		}
		return hasEnded || len(job.owners) == 0
	})
	for _, job := range f.jobs {
		f.sendQueries(job)
	}
	maps.DeleteFunc(f.caches, func(source epoch.CohortID, _ *transfer.Cache) bool {
		if source == f.id {
			return f.store.Held() == f.store.Known()
		}
		return f.store.IsSettled(source)
	})
}

func (f *imageFetcher) sendQueries(job *imageJob) {
	queries, deadline := job.StartQueries(f.now)
	f.wakeAt(deadline)
	for _, query := range queries {
		request := &message.FetchRequest{Cohort: job.source, Pages: query.Request}
		if query.IsFallback {
			request.Cohort = f.id
		}
		f.startCall(query.Server, request, func(response *message.FetchResponse) { job.FinishQuery(f.now, query, response) })
	}
}
