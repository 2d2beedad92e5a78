package certificate

import blst "github.com/supranational/blst/bindings/go"

// Collector aggregates the members' signatures of one message. It verifies their sum, and looks
// at individual signatures only if the sum is invalid. It is not safe for concurrent use.
type Collector struct {
	keys       *KeySet
	message    *blst.P1
	received   Bitmap
	unverified []share
	signers    Bitmap   // seats whose signatures are in sum
	sum        *blst.P1 // valid under the sum of the signers' keys
}

type share struct {
	seat      int
	signature *blst.P1Affine
	key       *blst.P2Affine
}

// NewCollector returns a collector for signatures of message by members of keys.
func NewCollector(keys *KeySet, message []byte) *Collector {
	return &Collector{
		keys:     keys,
		message:  hashMessage(message, signatureDomain),
		received: NewBitmap(len(keys.keys)),
		signers:  NewBitmap(len(keys.keys)),
		sum:      new(blst.P1),
	}
}

// Add records seat's signature without verifying it. Only a seat's first signature counts.
func (c *Collector) Add(seat int, signature Signature) {
	if c.received.Contains(seat) {
		return
	}
	c.received.Add(seat)
	key, err := c.keys.getPoint(seat)
	if point := signature.decompress(); err == nil && point != nil {
		c.unverified = append(c.unverified, share{seat, point, key})
	}
}

// Count returns the number of signatures that are not known to be invalid.
func (c *Collector) Count() int { return c.signers.Count() + len(c.unverified) }

// Aggregate returns a valid multisignature of the signatures added so far, and the seats newly
// found invalid. It bisects, so k invalid signatures among n cost O(k log(n/k)) verifications.
func (c *Collector) Aggregate() (result Multisignature, invalidSeats []int) {
	invalidSeats = c.verifyShares(c.unverified, false)
	c.unverified = nil
	return Multisignature{Signers: append(Bitmap(nil), c.signers...), Signature: Signature(c.sum.Compress())}, invalidSeats
}

func (c *Collector) verifyShares(shares []share, isKnownInvalid bool) (invalidSeats []int) {
	if len(shares) == 0 || !isKnownInvalid && c.acceptShares(shares) {
		return nil
	}
	if len(shares) == 1 {
		return []int{shares[0].seat}
	}
	invalidSeats = c.verifyShares(shares[:len(shares)/2], false)
	return append(invalidSeats, c.verifyShares(shares[len(shares)/2:], len(invalidSeats) == 0)...)
}

func (c *Collector) acceptShares(shares []share) bool {
	var signature blst.P1
	var key blst.P2
	for _, s := range shares {
		signature.AddAssign(s.signature)
		key.AddAssign(s.key)
	}
	if !checkEquations(equation{c.message, signature.ToAffine(), key.ToAffine()}) {
		return false
	}
	for _, s := range shares {
		c.signers.Add(s.seat)
	}
	c.sum.AddAssign(&signature)
	return true
}
