package ledger

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"reflect"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// version3Batch is the Batch of the release of protocol version 3. Whether a batch decodes is a replicated rule: it decides whether
// its header signature counts. codec.Decode ignores unknown map keys and limits the memory of its result, so a new field
// in any type below, even one that is not encoded, would let one lying authority make two releases diverge.
type version3Batch struct {
	_        struct{} `cbor:",toarray"`
	Claims   []Claim
	Presence []struct {
		_       struct{} `cbor:",toarray"`
		Key     record.PublicKey
		Address netip.AddrPort
	}
	Activity          []ActivityVote
	Import            *version3History
	Deal              *beacon.Deal
	AcknowledgedDeals uint64
	SeedShares        []*beacon.SignatureShare
	HeaderSignature   *[ed25519.SignatureSize]byte
	Ballot            *Ballot
}

type version3History struct {
	_       struct{} `cbor:",toarray"`
	Headers []struct {
		_          struct{} `cbor:",toarray"`
		Header     version3Header
		Signatures []epoch.AuthoritySignature
	}
	Draft       *version3Header
	Descriptors [][]byte
}

// version3Header holds the leading fields of epoch.Header, in the same order.
type version3Header struct {
	ProtocolVersion  int                 `cbor:"1,keyasint"`
	Network          record.NetworkID    `cbor:"2,keyasint"`
	Generation       uint64              `cbor:"3,keyasint"`
	Epoch            uint64              `cbor:"4,keyasint"`
	ActivatesAt      int64               `cbor:"5,keyasint"`
	ExpiresAt        int64               `cbor:"6,keyasint"`
	Seed             [32]byte            `cbor:"7,keyasint"`
	RosterSize       int                 `cbor:"8,keyasint"`
	Parameters       epoch.Parameters    `cbor:"9,keyasint"`
	Cohorts          []epoch.CohortInfo  `cbor:"10,keyasint"`
	Layout           epoch.Layout        `cbor:"11,keyasint"`
	TicketSigners    []record.PublicKey  `cbor:"12,keyasint"`
	Replacements     []epoch.Replacement `cbor:"13,keyasint"`
	Extensions       codec.Extensions    `cbor:"14,keyasint"`
	TicketQuorumSize int                 `cbor:"15,keyasint"`
	BannedKeys       []uint64            `cbor:"16,keyasint"`
}

// copyHeaderFields copies the fields of a version3Header from *source to *target, of which one is an epoch.Header.
func copyHeaderFields(target, source any) {
	for index := range reflect.TypeFor[version3Header]().NumField() {
		reflect.ValueOf(target).Elem().Field(index).Set(reflect.ValueOf(source).Elem().Field(index))
	}
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (h *version3Header) UnmarshalCBOR(data []byte) error {
	if codec.IsArray(data) {
		var version1 epoch.Header
		err := version1.UnmarshalCBOR(data)
		copyHeaderFields(h, &version1)
		return err
	}
	type fields version3Header
	err := codec.Decode(data, (*fields)(h))
	if err == nil && h.ProtocolVersion == 1 {
		return fmt.Errorf("%w: header has protocolVersion=1 and the encoding of version 2", codec.ErrMalformed)
	}
	return err
}

// convertToHistory omits the headers that no ledger reads. It accepts a nil h.
func (h *version3History) convertToHistory() *History {
	if h == nil {
		return nil
	}
	history := &History{Headers: make([]epoch.SignedHeader, min(len(h.Headers), MaxImportedHeaderCount)), Descriptors: h.Descriptors}
	for index := range history.Headers {
		history.Headers[index].Signatures = h.Headers[index].Signatures
		copyHeaderFields(&history.Headers[index].Header, &h.Headers[index].Header)
	}
	if h.Draft != nil {
		history.Draft = &epoch.Header{}
		copyHeaderFields(history.Draft, h.Draft)
	}
	return history
}

// decodeBatch leaves WithdrawalTimes empty unless isDated is set.
func (d *datedBatch[Undated]) decodeBatch(encoded []byte, isDated bool) error {
	if isDated {
		return codec.Decode(encoded, d)
	}
	return codec.Decode(encoded, &d.Batch)
}

// decodeVersion3Batch fails exactly if the release of protocol version 3 does.
func decodeVersion3Batch(encoded []byte, isDated bool, batch *Batch) error {
	var dated datedBatch[version3Batch]
	if err := dated.decodeBatch(encoded, isDated); err != nil {
		return err
	}
	b := &dated.Batch
	if isDated && len(dated.WithdrawalTimes) != len(b.Claims) {
		return fmt.Errorf("%w: withdrawalTimeCount=%d, claimCount=%d", codec.ErrMalformed, len(dated.WithdrawalTimes), len(b.Claims))
	}
	*batch = Batch{
		Claims: b.Claims, Activity: b.Activity, Import: b.Import.convertToHistory(), Deal: b.Deal,
		AcknowledgedDeals: b.AcknowledgedDeals, SeedShares: b.SeedShares, HeaderSignature: b.HeaderSignature, Ballot: b.Ballot,
	}
	for _, vote := range b.Presence {
		batch.Presence = append(batch.Presence, rules.PresenceVote{Key: vote.Key, Address: vote.Address})
	}
	// A ledger that was restored to a time before version 4 needs all fields of such a header. If its signatures are valid, all authorities know them.
	if history := batch.Import; history != nil && len(history.Headers) > 0 && history.Headers[0].Header.HasVersion4() {
		if whole := new(datedBatch[Batch]); whole.decodeBatch(encoded, isDated) == nil {
			history.Headers[0] = whole.Batch.Import.Headers[0]
		}
	}
	return restoreField(batch.Claims, dated.WithdrawalTimes, getWithdrawnAt)
}
