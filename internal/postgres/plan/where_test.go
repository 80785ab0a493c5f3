package plan

import (
	"reflect"
	"testing"

	"github.com/freshet/freshet/internal/config"
)

func TestAPrintedWhereIsReadBackWhateverItsTexts(t *testing.T) {
	where := config.Where{"band": {Values: []string{"> 5 km", "a, b", "long", "nil", "not null"}, Null: true}}
	text := tableText(config.Table{Name: "t", Key: []string{"a"}, Where: where})
	if n, err := config.Parse("f.yaml", []byte("shards: ['postgres://u@h/d']\ntables: ["+text+"]")); err != nil || !reflect.DeepEqual(n.Spec.Tables[0].Where, where) {
		t.Errorf("%s is not read back: %v", text, err)
	}
}
