package httpapi

import (
	"net/http"

	"example.com/cohortnet/internal/format/identity"
	"example.com/cohortnet/internal/frontend/api"
)

func (h *handlers) createDraw(request *http.Request) (any, error) {
	return h.service.CreateDrawByQuery(request.URL.RawQuery, func() ([]byte, error) { return readBody(request, maxDocumentLength) })
}

func (h *handlers) verifyDocument(request *http.Request) (any, error) {
	return h.service.VerifyDocumentByQuery(request.URL.RawQuery, func() ([]byte, error) { return readBody(request, maxDocumentLength) })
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
