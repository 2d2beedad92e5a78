package ifma

import "github.com/oasisprotocol/curve25519-voi/curve/scalar"

const (
	// A group is the laneCount terms that one point holds.
	maxGroupCount = 16
	maxTermCount  = maxGroupCount * laneCount

	windowBitCount = 4
	windowCount    = 256 / windowBitCount
	maxDigit       = 1 << (windowBitCount - 1)
	// cofactorBitCount doublings remove a component of small order.
	cofactorBitCount = 3
)

// workspace computes one sum of multiples of points. It exceeds 32 kB, so the allocator aligns it to a page.
// The fields that consist of elements come first, and are thus aligned to cache lines.
type workspace struct {
	temporaries
	sum      point
	selected addend
	points   [maxGroupCount]point
	powers   [maxGroupCount]powerTable
	// multiples holds 0 to maxDigit times each point.
	multiples [maxGroupCount][maxDigit + 1]addend

	termCount int
	parities  [maxGroupCount][laneCount]uint8
	digits    [maxGroupCount][windowCount][laneCount]int8
}

func (w *workspace) countGroups() int { return (w.termCount + laneCount - 1) / laneCount }

// addTerm adds factor times the encoded point to the sum. factor must be reduced.
func (w *workspace) addTerm(encoded *[32]byte, factor *scalar.Scalar) {
	group, lane := w.termCount/laneCount, w.termCount%laneCount
	w.termCount++
	if lane == 0 { // Unused lanes hold 0 times the identity.
		w.points[group].y = one
		clear(w.digits[group][:])
	}
	w.points[group].y.setLane(lane, decodeLimbs(encoded))
	w.parities[group][lane] = encoded[31] >> 7
	digits := &w.digits[group]
	for window, digit := range factor.ToRadix16() {
		digits[window][lane] = digit
	}
}

// hasSmallOrderSum reports whether all terms are curve points, and their sum times the cofactor is the identity.
func (w *workspace) hasSmallOrderSum() bool {
	if !w.computeLaneSums() {
		return false
	}
	w.sumLanes()
	w.doublePoint(&w.sum, cofactorBitCount)
	return w.sum.isIdentity(0)
}

// computeLaneSums sets each lane of w.sum to the sum of the terms in that lane. It returns false unless all are curve points.
func (w *workspace) computeLaneSums() bool {
	if !w.decompressPoints(w.points[:w.countGroups()], w.parities[:], w.powers[:]) {
		return false
	}
	w.computeMultiples(w.countGroups())
	w.sum = identity
	for window := windowCount - 1; window >= 0; window-- {
		w.doublePoint(&w.sum, windowBitCount)
		for group := range w.countGroups() {
			if digits := &w.digits[group][window]; *digits != [laneCount]int8{} {
				w.selectMultiples(&w.multiples[group][0], digits)
				w.addPoint(&w.sum, &w.selected)
			}
		}
	}
	return true
}

// computeMultiples overwrites the first groupCount elements of w.points.
func (w *workspace) computeMultiples(groupCount int) {
	for group := range groupCount {
		w.multiples[group][0] = identityAddend
		w.prepareAddend(&w.multiples[group][1], &w.points[group])
	}
	for multiple := 2; multiple <= maxDigit; multiple++ {
		for group := range groupCount {
			w.addPoint(&w.points[group], &w.multiples[group][1])
			w.prepareAddend(&w.multiples[group][multiple], &w.points[group])
		}
	}
}

// selectMultiples sets each lane of w.selected to the multiple that its digit names, in the table that starts at first.
func (w *workspace) selectMultiples(first *addend, digits *[laneCount]int8) {
	var unsigned, signed, opposite [laneCount]uint8
	for lane, digit := range digits {
		isNegative := uint8(digit) >> 7
		index := uint8(max(digit, -digit)) * addendLength
		unsigned[lane], signed[lane], opposite[lane] = index, index+isNegative, index+1-isNegative
	}
	gatherElement(&w.selected[twiceZ], &first[twiceZ], &unsigned)
	gatherElement(&w.selected[twiceDT], &first[twiceDT], &signed)
	gatherElement(&w.selected[yMinusX], &first[yPlusX], &opposite)
	gatherElement(&w.selected[yPlusX], &first[yPlusX], &signed)
}

// sumLanes sets every lane of w.sum to the sum of all lanes. It overwrites w.points.
func (w *workspace) sumLanes() {
	permuted := &w.points[0]
	for distance := 1; distance < laneCount; distance *= 2 {
		for lane := range laneCount {
			permuted.x.setLane(lane, w.sum.x.getLane(lane^distance))
			permuted.y.setLane(lane, w.sum.y.getLane(lane^distance))
			permuted.z.setLane(lane, w.sum.z.getLane(lane^distance))
			permuted.t.setLane(lane, w.sum.t.getLane(lane^distance))
		}
		w.prepareAddend(&w.selected, permuted)
		w.addPoint(&w.sum, &w.selected)
	}
}
