// Package message defines the bodies of the requests and responses that nodes exchange. Each body
// carries the signatures or proofs that its receiver needs. Package rpc binds them to methods.
package message
