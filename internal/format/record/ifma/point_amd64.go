package ifma

// The curve is -x^2 + y^2 = 1 + d * x^2 * y^2. The formulas are those of Hisil, Wong, Carter and
// Dawson, "Twisted Edwards Curves Revisited", and hold for all of its points.
var (
	curveD      = broadcastLimbs(limbs{929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575})
	twiceCurveD = broadcastLimbs(limbs{1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903})

	identity       = point{y: one, z: one}
	identityAddend = addend{yPlusX: one, yMinusX: one, twiceZ: broadcastLimbs(limbs{2})}
)

// point holds the affine point (x/z, y/z) in each lane, with t = x*y/z.
type point struct{ x, y, z, t element }

func (p *point) isIdentity(lane int) bool {
	return p.x.isZero(lane) && !p.z.isZero(lane) && p.y.reduceLane(lane) == p.z.reduceLane(lane)
}

// addend is a point that is prepared for addPoint. Exchanging the coordinates at index i and i^1, for i below twiceZ, negates it.
type addend [addendLength]element

// Indexes into an addend.
const (
	yPlusX = iota
	yMinusX
	twiceDT
	negatedTwiceDT
	twiceZ
	addendLength
)

// temporaries are part of a workspace, because a goroutine's stack is not aligned to cache lines.
type temporaries struct{ a, b, c, d, e, f, g, h, discarded element }

func (t *temporaries) prepareAddend(result *addend, p *point) {
	computeSumAndDifference(&result[yPlusX], &result[yMinusX], &p.y, &p.x)
	computeSumAndDifference(&result[twiceZ], &t.discarded, &p.z, &p.z)
	multiplyElements(&t.a, &p.t, &twiceCurveD)
	computeSumAndDifference(&result[twiceDT], &result[negatedTwiceDT], &zero, &t.a)
}

func (t *temporaries) addPoint(p *point, q *addend) {
	computeSumAndDifference(&t.b, &t.a, &p.y, &p.x)
	multiplyElements(&t.d, &p.z, &q[twiceZ])
	multiplyElements(&t.c, &p.t, &q[twiceDT])
	multiplyElements(&t.a, &t.a, &q[yMinusX])
	multiplyElements(&t.b, &t.b, &q[yPlusX])
	computeSumAndDifference(&t.g, &t.f, &t.d, &t.c)
	computeSumAndDifference(&t.h, &t.e, &t.b, &t.a)
	t.completeProjectivePoint(p)
	multiplyElements(&p.t, &t.e, &t.h)
}

// doublePoint multiplies p by 2^count, for count >= 1. A doubling does not read p.t, so only the last one computes it.
func (t *temporaries) doublePoint(p *point, count int) {
	for range count {
		squareElement(&t.a, &p.x)
		squareElement(&t.b, &p.y)
		multiplyElements(&t.e, &p.x, &p.y)
		squareElement(&t.c, &p.z)
		computeSumAndDifference(&t.h, &t.g, &t.b, &t.a)
		computeSumAndDifference(&t.c, &t.discarded, &t.c, &t.c)
		computeSumAndDifference(&t.e, &t.discarded, &t.e, &t.e)
		computeSumAndDifference(&t.discarded, &t.f, &t.c, &t.g)
		t.completeProjectivePoint(p)
	}
	multiplyElements(&p.t, &t.e, &t.h)
}

func (t *temporaries) completeProjectivePoint(p *point) {
	multiplyElements(&p.y, &t.g, &t.h)
	multiplyElements(&p.x, &t.e, &t.f)
	multiplyElements(&p.z, &t.f, &t.g)
}

// decompressPoints completes points from their y coordinates and the parities of x. It returns false unless all lie on
// the curve. With u = y^2-1 and v = d*y^2+1, x = sqrt(u/v) is u * (u*v)^((p-5)/8), or that times sqrt(-1).
func (t *temporaries) decompressPoints(points []point, parities [][laneCount]uint8, powers []powerTable) bool {
	for group := range points {
		p := &points[group]
		u, v := &p.z, &p.t
		squareElement(&t.a, &p.y)
		multiplyElements(&t.b, &t.a, &curveD)
		computeSumAndDifference(&t.discarded, u, &t.a, &one)
		computeSumAndDifference(v, &t.discarded, &t.b, &one)
		multiplyElements(&powers[group][0], u, v)
	}
	raiseToRootExponent(powers[:len(points)])
	for group := range points {
		p := &points[group]
		u, v := &p.z, &p.t
		multiplyElements(&p.x, &powers[group][1], u)
		if !t.correctRoot(&p.x, u, v, &parities[group]) {
			return false
		}
		multiplyElements(&p.t, &p.x, &p.y)
		p.z = one
	}
	return true
}

// correctRoot multiplies x by a fourth root of unity so that v*x^2 = u and x has the given parity, unless x is 0.
// It returns false if that is impossible.
func (t *temporaries) correctRoot(x, u, v *element, parities *[laneCount]uint8) bool {
	product, sum, difference, alternative := &t.a, &t.b, &t.c, &t.d
	squareElement(product, x)
	multiplyElements(product, product, v)
	computeSumAndDifference(sum, difference, product, u)
	multiplyElements(alternative, x, &sqrtMinusOne)
	for lane := range laneCount {
		switch {
		case difference.isZero(lane):
		case sum.isZero(lane):
			x.setLane(lane, alternative.getLane(lane))
		default:
			return false
		}
	}
	computeSumAndDifference(&t.discarded, alternative, &zero, x)
	for lane, parity := range parities {
		if x.reduceLane(lane)[0]&1 != uint64(parity) {
			x.setLane(lane, alternative.getLane(lane))
		}
	}
	return true
}
