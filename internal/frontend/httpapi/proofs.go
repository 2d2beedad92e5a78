package httpapi

import (
	"net/http"

	"example.com/cohortnet/internal/format/identity"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
)

func (h *handlers) createDraw(request *http.Request) (any, error) {
	var seed string
	snapshot, err := decodeDocument(request, parameters{"seed": &seed})
	if err != nil {
		return nil, err
	}
	return h.service.CreateDraw(snapshot, seed)
}

func (h *handlers) verifyDocument(request *http.Request) (any, error) {
	var expected api.Commitment
	document, err := decodeDocument(request, parameters{"digest": &expected.Digest, "seed": &expected.Seed})
	if err != nil {
		return nil, err
	}
	return h.service.VerifyDocument(document, expected)
}

// decodeDocument decodes the query of request into query, and returns the document in its body.
func decodeDocument(request *http.Request, query parameters) (*proof.Document, error) {
	if err := query.decode(request.URL.RawQuery); err != nil {
		return nil, err
	}
	body, err := readBody(request, maxDocumentLength)
	if err != nil {
		return nil, err
	}
	return proof.Parse(body)
}

func (h *handlers) proveIdentity(request *http.Request) (any, error) {
	var statement identity.Statement
	if err := decodeBody(request, &statement); err != nil {
		return nil, err
	}
	return h.service.ProveIdentity(statement)
}

func (h *handlers) verifyIdentity(request *http.Request) (any, error) {
	var claim api.IdentityClaim
	if err := decodeBody(request, &claim); err != nil {
		return nil, err
	}
	return map[string]bool{"valid": true}, h.service.VerifyIdentity(claim)
}
