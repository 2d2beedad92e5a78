//go:build !cgo

package certificate

import "example.com/cohortnet/internal/format/certificate/gocurve"

type (
	g1Point   = gocurve.G1
	g2Point   = gocurve.G2
	secretKey = gocurve.SecretKey
)

var (
	decodeG1, decodeG2, deserializeG2 = gocurve.DecodeG1, gocurve.DecodeG2, gocurve.DeserializeG2
	sumG1, sumG2                      = gocurve.SumG1, gocurve.SumG2
	hashMessage, checkPairing         = gocurve.HashToG1, gocurve.CheckPairing
	newSecretKey                      = gocurve.NewSecretKey
)
