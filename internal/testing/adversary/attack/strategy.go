package attack

import (
	"math/rand/v2"
	"reflect"
	"slices"
)

// Strategy is the program of a coalition. The zero value sends nothing.
type Strategy struct {
	Responses
	Tactics []Tactic
}

// Responses says how liars answer the messages of honest peers. They always vote for each other.
type Responses struct {
	Vote VoteResponse
	// Status answers a restarted member.
	Status StatusResponse
	// AcknowledgesWrites confirms escalated writes without holding them.
	AcknowledgesWrites bool
	// ServesBatches lets members fetch the coalition's certified batches.
	ServesBatches bool
	// SignsAsWitness signs every extension and every fence.
	SignsAsWitness bool
}

// VoteResponse is an answer to an honest coordinator's request.
type VoteResponse string

// Values of VoteResponse.
const (
	NoVote VoteResponse = ""
	// BlindVote signs with the complete flag, and stores nothing.
	BlindVote      VoteResponse = "blind"
	IncompleteVote VoteResponse = "incomplete"
	InvalidVote    VoteResponse = "invalid"
	// RaisingRefusal reveals hidden certificates, and ContentRefusal asks for the batch again.
	RaisingRefusal VoteResponse = "raise"
	ContentRefusal VoteResponse = "content"
)

// StatusResponse is an answer to a restarted member's query.
type StatusResponse string

// Values of StatusResponse.
const (
	NoStatus    StatusResponse = ""
	EmptyStatus StatusResponse = "empty"
	// RaisingStatus reveals hidden certificates, which become the member's lock.
	RaisingStatus StatusResponse = "raise"
)

// Tactic makes a lying coordinator perform Action, Delay milliseconds after each Trigger.
type Tactic struct {
	Trigger    Trigger
	Delay      int64
	Action     Action
	Recipients Subset
	Content    Content
	// SlotOffset places the request's timestamp relative to the current slot.
	SlotOffset int64
	// Age is how old, in milliseconds, the requested vector, the reports or the replayed messages are.
	Age int64
	// IgnoresHandover asks for a seal before the handover, and for an ordinary checkpoint after it.
	IgnoresHandover bool
	// IsIncomplete makes the liars sign with the incomplete flag.
	IsIncomplete bool
	// CertificateRecipients receive the certificate, CertificateDelay milliseconds after it exists.
	CertificateRecipients Subset
	CertificateDelay      int64
}

// Trigger is an event in a cohort.
type Trigger string

// Values of Trigger.
const (
	OnSlot        Trigger = "slot"
	OnRequest     Trigger = "request"
	OnSealRequest Trigger = "seal"
	OnCertificate Trigger = "certificate"
	OnRestart     Trigger = "restart"
)

// Action is a kind of message.
type Action string

// Values of Action.
const (
	RequestVotes    Action = "request"
	ProposeManifest Action = "manifest"
	// EscalateWrites starts the timers of the incomplete flag.
	EscalateWrites Action = "escalate"
	// ReplayMessages sends honest members' envelopes again.
	ReplayMessages Action = "replay"
)

// Content selects the entries of a batch or of an escalation.
type Content string

// Values of Content.
const (
	NoContent       Content = ""
	OneRecord       Content = "record"
	PostdatedRecord Content = "postdated"
	ManyRecords     Content = "many"
	ForgedRecord    Content = "forged"
	// ConflictingBatch replaces a batch that members may have signed.
	ConflictingBatch Content = "conflicting"
	// ValidImport imports a predecessor's best certificate, or else its ancestry.
	ValidImport Content = "import"
	// MisstatedImport omits the gaps and the flag of what it imports.
	MisstatedImport Content = "misstated-import"
	// ForgedSeal presents a checkpoint as a seal, and ForgedFence has no signatures.
	ForgedSeal  Content = "forged-seal"
	ForgedFence Content = "forged-fence"
)

// Subset selects honest seats.
type Subset string

// Values of Subset.
const (
	Nobody          Subset = ""
	Everybody       Subset = "everybody"
	Coordinators    Subset = "coordinators"
	NonCoordinators Subset = "non-coordinators"
	RandomHalf      Subset = "half"
	OneSeat         Subset = "one"
	// FirstQuorum and LastQuorum are the first and the last seats that make a quorum with the liars.
	FirstQuorum Subset = "first-quorum"
	LastQuorum  Subset = "last-quorum"
	// FastQuorum is the quorum with the fastest clocks.
	FastQuorum Subset = "fast-quorum"
	// BlockingSet is the fewest last seats without which the honest ones have no quorum.
	BlockingSet Subset = "blocking"
)

const maxTacticCount = 4

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawResponses(random *rand.Rand) Responses {
	return Responses{
		Vote:               drawElement(random, NoVote, NoVote, BlindVote, BlindVote, IncompleteVote, InvalidVote, RaisingRefusal, ContentRefusal),
		Status:             drawElement(random, NoStatus, EmptyStatus, RaisingStatus),
		AcknowledgesWrites: drawElement(random, false, true),
		ServesBatches:      drawElement(random, false, true),
		SignsAsWitness:     drawElement(random, false, true),
	}
}

func drawTactic(random *rand.Rand) Tactic {
	subsets := []Subset{Everybody, Everybody, Coordinators, NonCoordinators, RandomHalf, OneSeat, FirstQuorum, LastQuorum, FastQuorum, BlockingSet}
	return Tactic{
		Trigger:    drawElement(random, OnSlot, OnSlot, OnRequest, OnSealRequest, OnCertificate, OnRestart),
		Delay:      drawElement[int64](random, 0, 0, 50, 200, 700, 1_400),
		Action:     drawElement(random, RequestVotes, RequestVotes, RequestVotes, RequestVotes, RequestVotes, ProposeManifest, EscalateWrites, ReplayMessages),
		Recipients: drawElement(random, subsets...),
		Content: drawElement(random, NoContent, NoContent, NoContent, OneRecord, OneRecord, PostdatedRecord, ManyRecords, ForgedRecord,
			ConflictingBatch, ValidImport, MisstatedImport, ForgedSeal, ForgedFence),
		SlotOffset:            drawElement[int64](random, -4, -1, 0, 0, 0, 0, 1, 1, 3),
		Age:                   drawElement[int64](random, 0, 0, 0, 0, 1_500, 4_000, 12_000),
		IgnoresHandover:       random.IntN(8) == 0,
		IsIncomplete:          random.IntN(4) == 0,
		CertificateRecipients: drawElement(random, append(subsets, Nobody, Nobody, Coordinators)...),
		CertificateDelay:      drawElement[int64](random, 0, 0, 500, 2_000, 7_000),
	}
}

// DrawStrategy returns a random strategy.
func DrawStrategy(random *rand.Rand) Strategy {
	strategy := Strategy{Responses: drawResponses(random)}
	for range 1 + random.IntN(maxTacticCount-1) {
		strategy.Tactics = append(strategy.Tactics, drawTactic(random))
	}
	return strategy
}

// Mutate returns a copy of s with a tactic added or removed, or with one field redrawn.
func (s Strategy) Mutate(random *rand.Rand) Strategy {
	s.Tactics = slices.Clone(s.Tactics)
	index := random.IntN(max(len(s.Tactics), 1))
	switch choice := random.IntN(8); {
	case choice == 0:
		copyRandomField(random, &s.Responses, drawResponses(random))
	case len(s.Tactics) == 0 || choice <= 2 && len(s.Tactics) < maxTacticCount:
		s.Tactics = append(s.Tactics, drawTactic(random))
	case choice == 3:
		s.Tactics = slices.Delete(s.Tactics, index, index+1)
	default:
		copyRandomField(random, &s.Tactics[index], drawTactic(random))
	}
	return s
}

func copyRandomField[Struct any](random *rand.Rand, destination *Struct, source Struct) {
	index := random.IntN(reflect.TypeFor[Struct]().NumField())
	reflect.ValueOf(destination).Elem().Field(index).Set(reflect.ValueOf(source).Field(index))
}
