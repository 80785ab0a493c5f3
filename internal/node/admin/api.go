package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/keyspace"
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

// shardAction is action for a path that names a shard.
func shardAction[Body any](s *Server, do func(*http.Request, keyspace.Shard, Body) error) http.HandlerFunc {
	return action(s, func(r *http.Request, body Body) error {
		shard, err := ParseShard(r.PathValue("shard"))
		if err != nil {
			return fmt.Errorf("%w: %w", cluster.ErrInvalid, err)
		} else if err := cluster.CheckShard(s.options.Cluster.View().Spec, shard); err != nil {
			return err
		}
		return do(r, shard, body)
	})
}

// ParseShard reads a shard's number.
func ParseShard(text string) (keyspace.Shard, error) {
	number, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return 0, fmt.Errorf("%q is not a shard's number", text)
	}
	return keyspace.Shard(number), nil
}

func (s *Server) promoted(r *http.Request, shard keyspace.Shard, body promotedBody) error {
	if err := s.options.Cluster.Order(r.Context(), shard, body.Member); err != nil {
		return err
	}
	s.options.Backend.Notify(shard)
	return nil
}

func (s *Server) moved(_ *http.Request, shard keyspace.Shard, _ struct{}) error {
	s.options.Backend.Notify(shard)
	return nil
}

func (s *Server) markOut(r *http.Request, shard keyspace.Shard, body outBody) error {
	if body.Out == nil {
		return fmt.Errorf(`%w: send {"out": true} or {"out": false}`, cluster.ErrInvalid)
	}
	return s.options.Cluster.MarkOut(r.Context(), shard, r.PathValue("member"), *body.Out)
}

func (s *Server) reload(w http.ResponseWriter, r *http.Request) {
	reply(w, http.StatusOK, s.options.Backend.Reload(r.Context(), cluster.Publish(r.URL.Query().Get("publish") == "true")))
}

func (s *Server) explain(w http.ResponseWriter, r *http.Request) {
	key := r.URL.Query().Get("key")
	if key == "" || len(key) > keyspace.MaxKeyBytes {
		refuse(w, http.StatusBadRequest, fmt.Sprintf("give ?key=TABLE:ID, of at most %d bytes", keyspace.MaxKeyBytes))
		return
	}
	nodes := s.options.Cluster.View().Map
	e := Explanation{Key: key, Node: s.options.Config.Load().Self().ID, Slot: keyspace.SlotOf([]byte(key)), Explanation: s.options.Backend.Explain(key)}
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
