package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/keyspace"
)

// The bodies of requests and replies.
type (
	promotedBody struct {
		Member string `json:"member"`
	}
	outBody struct {
		Out *bool `json:"out"`
	}
	bypassBody struct {
		cluster.Bypass
		On *bool `json:"on"`
	}
	outcome struct {
		OK    bool   `json:"ok"`
		Error string `json:"error,omitempty"`
		// Unsettled says that any node would refuse the change for now.
		Unsettled bool `json:"unsettled,omitempty"`
	}
)

// action adapts a change: it decodes the body, logs the change and reports how it went.
func action[Body any](s *Server, do func(*http.Request, Body) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var body Body
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&body); err != nil && !errors.Is(err, io.EOF) {
			refuse(w, http.StatusBadRequest, fmt.Sprintf("the body must be a JSON object of at most %d KiB: %v", maxBodyBytes>>10, err))
			return
		}
		switch err := do(r, body); {
		case errors.Is(err, cluster.ErrInvalid):
			refuse(w, http.StatusBadRequest, err.Error())
		case err != nil:
			reply(w, http.StatusServiceUnavailable, outcome{Error: err.Error(), Unsettled: errors.Is(err, cluster.ErrUnsettled)})
		default:
			text, _ := json.Marshal(body) // it has just been decoded
			s.options.Logger.Info("operator's request", "path", r.URL.Path, "body", string(text), "from", r.RemoteAddr)
			reply(w, http.StatusOK, outcome{OK: true})
		}
	}
}

func (s *Server) shard(r *http.Request) (keyspace.Shard, error) {
	number, err := strconv.ParseUint(r.PathValue("shard"), 10, 16)
	if err != nil {
		return 0, fmt.Errorf("%w: %q is not a shard's number", cluster.ErrInvalid, r.PathValue("shard"))
	}
	shard := keyspace.Shard(number)
	return shard, cluster.CheckShard(s.options.Cluster.View().Spec, shard)
}

func (s *Server) promoted(r *http.Request, body promotedBody) error {
	shard, err := s.shard(r)
	if err != nil {
		return err
	}
	member, err := cluster.FindMember(s.options.Cluster.View().Spec, shard, body.Member)
	if err != nil {
		return err
	}
	return s.options.Backend.Promoted(r.Context(), shard, member)
}

func (s *Server) moved(r *http.Request, _ struct{}) error {
	shard, err := s.shard(r)
	if err != nil {
		return err
	}
	return s.options.Backend.Moved(r.Context(), shard)
}

func (s *Server) markOut(r *http.Request, body outBody) error {
	shard, err := s.shard(r)
	if err != nil {
		return err
	}
	if body.Out == nil {
		return fmt.Errorf(`%w: send {"out": true} or {"out": false}`, cluster.ErrInvalid)
	}
	return s.options.Cluster.MarkOut(r.Context(), shard, r.PathValue("member"), *body.Out)
}

func (s *Server) setBypass(r *http.Request, body bypassBody) error {
	if body.On == nil {
		return fmt.Errorf(`%w: send "on": true or false, with "tables" or "shards"`, cluster.ErrInvalid)
	}
	return s.options.Cluster.SetBypass(r.Context(), body.Bypass, *body.On)
}

func (s *Server) explain(w http.ResponseWriter, r *http.Request) {
	key := r.URL.Query().Get("key")
	if key == "" || len(key) > keyspace.MaxKeyBytes {
		refuse(w, http.StatusBadRequest, fmt.Sprintf("give ?key=TABLE:ID, of at most %d bytes", keyspace.MaxKeyBytes))
		return
	}
	nodes := s.options.Cluster.View().Map
	e := s.options.Backend.Explain(key)
	e.Key, e.Node, e.Slot, e.Holders = key, s.options.Config.Self().ID, keyspace.SlotOf([]byte(key)), nil
	for _, i := range nodes.Serving(e.Slot) {
		e.Holders = append(e.Holders, nodes.Nodes[i].ID)
	}
	if e.Routed {
		e.Keepers = nodes.Keepers(e.Shard)
	}
	reply(w, http.StatusOK, e)
}

func reply[Body any](w http.ResponseWriter, code int, body Body) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // fails only if the caller has gone
}

func refuse(w http.ResponseWriter, code int, reason string) { reply(w, code, outcome{Error: reason}) }

func plain(w http.ResponseWriter, code int, text string) {
	w.WriteHeader(code)
	fmt.Fprintln(w, text)
}
