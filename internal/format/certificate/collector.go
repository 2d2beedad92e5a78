package certificate

// Collector aggregates the members' signatures of one message. It verifies their sum, and looks
// at individual signatures only if the sum is invalid. It is not safe for concurrent use.
type Collector struct {
	keys       *KeySet
	message    *g1Point
	received   Bitmap
	unverified []share
	signers    Bitmap   // seats whose signatures are in sum
	sum        *g1Point // valid under the sum of the signers' keys
}

type share struct {
	seat      int
	signature *g1Point
	key       *g2Point
}

// NewCollector returns a collector for signatures of message by members of keys.
func NewCollector(keys *KeySet, message []byte) *Collector {
	return &Collector{
		keys:     keys,
		message:  hashMessage(message, signatureDomain),
		received: NewBitmap(len(keys.keys)),
		signers:  NewBitmap(len(keys.keys)),
		sum:      sumG1(nil),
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
	return Multisignature{Signers: append(Bitmap(nil), c.signers...), Signature: c.sum.Compress()}, invalidSeats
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
	signatures, keys := make([]*g1Point, len(shares)), make([]*g2Point, len(shares))
	for i, s := range shares {
		signatures[i] = s.signature
		keys[i] = s.key
	}
	signature := sumG1(signatures)
	if !checkEquations(equation{c.message, signature, sumG2(keys, nil)}) {
		return false
	}
	for _, s := range shares {
		c.signers.Add(s.seat)
	}
	c.sum = sumG1([]*g1Point{c.sum, signature})
	return true
}
