package httpapi

import (
	"context"
	"net/http"

	"example.com/cohortnet/internal/frontend/api"
)

// handlers decodes /v1 requests into calls of the api.Local method with the same name.
type handlers struct {
	service  *api.Local
	lifetime context.Context
}

func (h *handlers) advertise(request *http.Request) (any, error) {
	var advertisement api.Advertisement
	if err := decodeBody(request, &advertisement); err != nil {
		return nil, err
	}
	return h.service.Advertise(request.Context(), request.PathValue("topic"), advertisement)
}

func (h *handlers) getRegistration(request *http.Request) (any, error) {
	return h.service.GetRegistration(request.PathValue("topic"))
}

func (h *handlers) updateRegistration(request *http.Request) (any, error) {
	var patch api.AdvertisementPatch
	if err := decodeBody(request, &patch); err != nil {
		return nil, err
	}
	return h.service.UpdateRegistration(request.Context(), request.PathValue("topic"), patch)
}

func (h *handlers) withdraw(request *http.Request) (any, error) {
	return h.service.Withdraw(request.Context(), request.PathValue("topic"))
}

func (h *handlers) describeTopic(request *http.Request) (any, error) {
	return h.service.DescribeTopic(request.Context(), request.PathValue("topic"))
}

func (h *handlers) sample(request *http.Request) (any, error) {
	return h.service.SampleByQuery(request.Context(), request.PathValue("topic"), request.URL.RawQuery)
}

func (h *handlers) list(request *http.Request) (any, error) {
	return h.service.ListByQuery(request.Context(), request.PathValue("topic"), request.URL.RawQuery)
}

func (h *handlers) findProvider(request *http.Request) (any, error) {
	return h.service.FindProvider(request.Context(), request.PathValue("topic"), request.PathValue("provider_id"))
}

func (h *handlers) downloadSnapshot(request *http.Request) (any, error) {
	return h.service.DownloadSnapshotByQuery(request.Context(), request.PathValue("topic"), request.URL.RawQuery)
}

// checkHealth needs no token, so it omits the problem, which can name peers and paths.
func (h *handlers) checkHealth(request *http.Request) (any, error) {
	status, err := h.service.GetStatus(request.Context())
	if err == nil && !status.Ready {
		err = api.NewError(api.StatusRefused, "lookups fail, or the node is not admitted; run cohortnet status or cohortnet doctor")
	}
	return map[string]string{"status": "ok"}, err
}
