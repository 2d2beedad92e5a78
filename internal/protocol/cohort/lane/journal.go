package lane

import (
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

const (
	logVersion = 2
	// A log is rewritten when it exceeds twice its rewritten length by rewriteSlack bytes.
	rewriteSlack = 2 << 20
)

// logEntry has Version and one other field. Replay turns each into one call of the Store, and an entry
// refers only to earlier ones, so every prefix of a log is a valid log.
type logEntry struct {
	Version int `cbor:"0,keyasint"`
	// Inventory starts an image, and each Page adds to the last started one.
	Inventory []byte      `cbor:"11,keyasint,omitempty"`
	Page      *loggedPage `cbor:"12,keyasint,omitempty"`
	// Base certifies the last image.
	Base        *snapshot.Certificate  `cbor:"13,keyasint,omitempty"`
	Batch       *loggedBatch           `cbor:"14,keyasint,omitempty"`
	Certificate *snapshot.Certificate  `cbor:"15,keyasint,omitempty"`
	AdoptedVote *message.SignedBatchID `cbor:"16,keyasint,omitempty"`
	IsSealed    bool                   `cbor:"17,keyasint,omitempty"`
	Watermark   *Watermark             `cbor:"18,keyasint,omitempty"`
}

type loggedPage struct {
	_       struct{} `cbor:",toarray"`
	Index   int
	Entries snapshot.EntryList
}

// loggedBatch is a vote if it has no Certificate.
type loggedBatch struct {
	_           struct{} `cbor:",toarray"`
	Signed      message.SignedBatchID
	Certificate *snapshot.Certificate
	Content     message.BatchContent
	Tickets     [][]byte
}

// SealState is the durable state of a seat besides its Store.
type SealState struct {
	// IsSealed is set once the seat signs only seals.
	IsSealed bool
	// Seal is a certified seal, or nil.
	Seal *snapshot.Certificate
	// Latest is the latest unsealed certificate whose state the seat holds, or nil. The certificate of a batch
	// has the state before it, so a restarted seat needs a later one to serve that batch without a new round.
	Latest *snapshot.Certificate
}

// Watermark states that a seat had no unsaved escalation from before HeldSince, and had missed none. That stays true,
// so an old watermark is only a cautious one, and a seat can use it whatever the age of its disk. The zero value states nothing.
type Watermark struct {
	_ struct{} `cbor:",toarray"`
	// StartedAt is when the seat first began to accept writes.
	StartedAt, HeldSince int64
}

// Journal encodes the changes of a Store as log entries. The zero value starts with a rewrite.
type Journal struct {
	isValid, needsWatermark bool
	length, rewrittenLength int

	held      snapshot.Vector
	known     snapshot.Vector
	certified snapshot.Vector
	votes     [epoch.CoordinatorCount]lastVote
	images    []merkle.Hash
	sealState SealState
	entries   [][]byte
}

// Invalidate makes the next Flush a rewrite. A failed write requires it.
func (j *Journal) Invalidate() { j.isValid = false }

// LacksState reports whether latest, which can be nil, covers a batch that no logged SealState.Latest does.
func (j *Journal) LacksState(latest *snapshot.Certificate) bool {
	return latest != nil && !j.certified.Covers(latest.Checkpoint.Vector)
}

// RequireWatermark makes each Flush until the next rewrite log its watermark, even if nothing else has changed.
func (j *Journal) RequireWatermark() { j.needsWatermark = true }

// Flush returns the entries that bring the log up to date with store, sealState and watermark. If isRewrite
// is set, they replace the log.
func (j *Journal) Flush(store *Store, sealState SealState, watermark Watermark) (entries [][]byte, isRewrite bool) {
	isRewrite = !j.isValid || !j.held.Covers(store.base.Vector) || j.length > 2*j.rewrittenLength+rewriteSlack
	if isRewrite {
		j.restart(store)
	}
	for lane := range store.lanes {
		j.appendLane(store, lane)
	}
	j.held = store.held
	for _, proof := range store.findProofs(j.known.Join(j.held)) {
		j.appendEntry(logEntry{Certificate: proof})
	}
	j.known = store.known
	if j.LacksState(sealState.Latest) {
		j.appendEntry(logEntry{Certificate: sealState.Latest})
		j.certified = sealState.Latest.Checkpoint.Vector
	}
	if sealState.IsSealed && !j.sealState.IsSealed {
		j.appendEntry(logEntry{IsSealed: true})
	}
	if sealState.Seal != nil && j.sealState.Seal == nil {
		j.appendEntry(logEntry{Certificate: sealState.Seal})
	}
	j.sealState = sealState
	if (len(j.entries) > 0 || j.needsWatermark) && watermark.HeldSince != 0 { // An idle seat writes nothing.
		j.appendEntry(logEntry{Watermark: &watermark})
	}
	if isRewrite {
		j.rewrittenLength = j.length
	}
	entries, j.entries = j.entries, nil
	return entries, isRewrite
}

func (j *Journal) restart(store *Store) {
	*j = Journal{isValid: true, held: store.base.Vector}
	j.appendEntry(logEntry{})
	if store.baseCertificate != nil {
		j.appendImage(store.BuildImage(store.base))
		j.appendEntry(logEntry{Base: store.baseCertificate})
	}
}

func (j *Journal) appendLane(store *Store, lane int) {
	logged, vote := j.votes[lane], store.lanes[lane].vote
	for _, batch := range store.getBatches(lane, j.held[lane], store.held[lane]) {
		if batch.Batch == logged.batch {
			j.appendEntry(logEntry{Certificate: batch.certificate})
		} else {
			j.appendBatch(batch.Batch, loggedBatch{Signed: message.SignedBatchID{ID: batch.ID}, Certificate: batch.certificate})
		}
	}
	if vote.batch != nil && vote.batch != logged.batch {
		j.appendBatch(vote.batch, loggedBatch{Signed: vote.ids[0], Tickets: vote.batch.Tickets})
		logged.ids = vote.ids[:1]
	}
	for _, signed := range vote.ids {
		if !slices.Contains(logged.ids, signed) {
			j.appendEntry(logEntry{AdoptedVote: &signed})
		}
	}
	j.votes[lane] = vote
}

func (j *Journal) appendBatch(batch *Batch, logged loggedBatch) {
	for _, image := range batch.Images {
		j.appendImage(image)
	}
	logged.Content = batch.Content
	j.appendEntry(logEntry{Batch: &logged})
}

func (j *Journal) appendImage(image *transfer.Image) {
	if slices.Contains(j.images, image.Digest()) {
		return
	}
	j.images = append(j.images, image.Digest())
	j.appendEntry(logEntry{Inventory: image.Inventory()})
	for index := range image.PageCount() {
		if entries := image.GetPage(index); entries != nil {
			j.appendEntry(logEntry{Page: &loggedPage{Index: index, Entries: entries}})
		}
	}
}

func (j *Journal) appendEntry(entry logEntry) {
	entry.Version = logVersion
	encoded := codec.Encode(&entry)
	j.length += len(encoded)
	j.entries = append(j.entries, encoded)
}
