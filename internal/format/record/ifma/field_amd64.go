package ifma

import "encoding/binary"

const (
	laneCount    = GroupLength
	limbCount    = 5
	limbBitCount = 51
	limbMask     = 1<<limbBitCount - 1
)

// limbs is a number in radix 2^51, least significant limb first.
type limbs [limbCount]uint64

// element holds one value modulo p = 2^255-19 in each lane. Every function takes and returns limbs below
// 2^51 + 2^18: IFMA reads only 52 bits, and a subtrahend must not exceed the limbs of 2p. Results may alias arguments.
type element [limbCount][laneCount]uint64

// fieldConstants is read by field_amd64.s: the limb mask, 2^255 mod p, and the first and the other limbs of 2p.
var fieldConstants = [...]uint64{limbMask, 19, 2 * (limbMask - 18), 2 * limbMask} //nolint:unused // used in assembly

var (
	zero         element
	one          = broadcastLimbs(limbs{1})
	sqrtMinusOne = broadcastLimbs(limbs{1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133})
)

//go:noescape
func multiplyElements(result, a, b *element)

//go:noescape
func squareElement(result, a *element)

//go:noescape
func computeSumAndDifference(sum, difference, a, b *element)

// gatherElement takes each lane of result from the element at that lane's index in the array that starts at base.
//
//go:noescape
func gatherElement(result, base *element, indexes *[laneCount]uint8)

func broadcastLimbs(value limbs) (result element) {
	for lane := range laneCount {
		result.setLane(lane, value)
	}
	return result
}

// decodeLimbs ignores the top bit of encoded, and does not reduce the value.
func decodeLimbs(encoded *[32]byte) (value limbs) {
	for limb, offset := range [limbCount]int{0, 6, 12, 19, 24} {
		value[limb] = binary.LittleEndian.Uint64(encoded[offset:]) >> (limbBitCount*limb - 8*offset) & limbMask
	}
	return value
}

func (e *element) setLane(lane int, value limbs) {
	for limb := range limbCount {
		e[limb][lane] = value[limb]
	}
}

func (e *element) getLane(lane int) (value limbs) {
	for limb := range limbCount {
		value[limb] = e[limb][lane]
	}
	return value
}

// reduceLane returns the value of lane in [0, p).
func (e *element) reduceLane(lane int) (value limbs) {
	// The value is below 2p, and adding 19 carries out of bit 255 exactly if it is at least p.
	carry := uint64(19)
	for limb := range limbCount {
		carry = (e[limb][lane] + carry) >> limbBitCount
	}
	carry *= 19
	for limb := range limbCount {
		sum := e[limb][lane] + carry
		value[limb], carry = sum&limbMask, sum>>limbBitCount
	}
	return value
}

func (e *element) isZero(lane int) bool { return e.reduceLane(lane) == limbs{} }

// powerTable holds the intermediate values of raiseToRootExponent.
type powerTable [4]element

// raiseToRootExponent sets index 1 of each table to its index 0 raised to (p-5)/8 = 2^252-3. It advances
// all tables together, so that the processor overlaps their chains of dependent squarings.
func raiseToRootExponent(tables []powerTable) {
	// Each step computes target = source^(2^squaringCount) * factor. Its comment is the resulting exponent.
	for _, step := range [...]struct{ target, source, squaringCount, factor int }{
		{1, 0, 1, 0},   // 2^2-1
		{2, 1, 2, 1},   // 2^4-1
		{1, 2, 1, 0},   // 2^5-1
		{2, 1, 5, 1},   // 2^10-1
		{1, 2, 10, 2},  // 2^20-1
		{3, 1, 20, 1},  // 2^40-1
		{3, 3, 10, 2},  // 2^50-1
		{2, 3, 50, 3},  // 2^100-1
		{1, 2, 100, 2}, // 2^200-1
		{1, 1, 50, 3},  // 2^250-1
		{1, 1, 2, 0},   // 2^252-3
	} {
		source := step.source
		for range step.squaringCount {
			for index := range tables {
				squareElement(&tables[index][step.target], &tables[index][source])
			}
			source = step.target
		}
		for index := range tables {
			multiplyElements(&tables[index][step.target], &tables[index][step.target], &tables[index][step.factor])
		}
	}
}
