package adversary

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// censor selects the encoded records that a behavior suppresses.
type censor func(l *Liar, encoded []byte) bool

func isWithdrawal(_ *Liar, encoded []byte) bool {
	parsed, err := record.Parse(encoded)
	return err == nil && parsed.IsWithdrawal()
}

// countDistortion maps a true population to the claimed one.
type countDistortion func(count uint32) uint32

func inflateCount(count uint32) uint32 { return 8*count + 1 }

func deflateCount(count uint32) uint32 { return count / 8 }

// applyTo distorts a leaf's count, or the counts of every second shard of a manifest.
func (distort countDistortion) applyTo(summary snapshot.Summary) snapshot.Summary {
	if len(summary.Manifest) == 0 {
		summary.Count = distort(summary.Count)
	}
	summary.Manifest = slices.Clone(summary.Manifest)
	for i := 0; i < len(summary.Manifest); i += 2 {
		summary.Manifest[i].Count = distort(summary.Manifest[i].Count)
	}
	return summary
}

// forgeRecord returns a well-formed record that no admitted provider issued. It is either validly
// signed by a key without a ticket, or attributed to the provider of encoded with a wrong signature.
func (l *Liar) forgeRecord(encoded []byte) []byte {
	original, err := record.Parse(encoded)
	if err != nil {
		return encoded
	}
	seed := sha256.Sum256(encoded)
	key := ed25519.NewKeyFromSeed(seed[:])
	if provider := original.Provider(); l.drawInt(2) == 0 {
		copy(key[ed25519.SeedSize:], provider[:])
	}
	return l.signRecord(key, original, l.now())
}

// signRecord returns a record of key with the topic and the format of original, with the default lease.
func (l *Liar) signRecord(key ed25519.PrivateKey, original record.Record, issuedAt int64) []byte {
	expiresAt := issuedAt + l.coalition.config.Genesis.Parameters.DefaultLease
	content := record.Content{Network: original.Network(), Topic: original.Topic(), IssuedAt: issuedAt, ExpiresAt: expiresAt}
	if original.IsVersion2() {
		content.ChangedAt = issuedAt
	}
	signed, err := record.Sign(key, content)
	if err != nil {
		return original.Bytes()
	}
	return signed.Bytes()
}

// deltaEdit modifies delta and reports whether it changed.
type deltaEdit func(l *Liar, delta *snapshot.ShardDelta) bool

// filterDelta is the deltaEdit that omits the selected records.
func (isCensored censor) filterDelta(l *Liar, delta *snapshot.ShardDelta) bool {
	count := len(delta.Puts)
	delta.Puts = slices.DeleteFunc(delta.Puts, func(put snapshot.Put) bool { return isCensored(l, put.Registration.Record) })
	return len(delta.Puts) < count
}

// forgeDelta is the deltaEdit that replaces one record with a forged one.
func forgeDelta(l *Liar, delta *snapshot.ShardDelta) bool {
	if len(delta.Puts) == 0 {
		return false
	}
	registration := &delta.Puts[l.drawInt(len(delta.Puts))].Registration
	registration.Record = l.forgeRecord(registration.Record)
	return true
}

// reviveDelta is the deltaEdit that marks every record live and deletes none.
func reviveDelta(_ *Liar, delta *snapshot.ShardDelta) bool {
	isAltered := len(delta.Deletes) > 0
	delta.Deletes = nil
	for i := range delta.Puts {
		isAltered = isAltered || !delta.Puts[i].IsLive
		delta.Puts[i].IsLive = true
	}
	return isAltered
}
