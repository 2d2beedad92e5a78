//go:build cgo

package certificate

import "example.com/cohortnet/internal/format/certificate/blstcurve"

type (
	g1Point   = blstcurve.G1
	g2Point   = blstcurve.G2
	secretKey = blstcurve.SecretKey
)

var (
	decodeG1, decodeG2, deserializeG2 = blstcurve.DecodeG1, blstcurve.DecodeG2, blstcurve.DeserializeG2
	sumG1, sumG2                      = blstcurve.SumG1, blstcurve.SumG2
	hashMessage, checkPairing         = blstcurve.HashToG1, blstcurve.CheckPairing
	newSecretKey                      = blstcurve.NewSecretKey
)
