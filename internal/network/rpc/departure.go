package rpc

// IsStopping reports whether a serving peer has begun its shutdown.
var IsStopping = Method[Empty, bool]{Kind: 145, Name: "is-stopping", MaxRequestLength: 16}
