package traffic

import (
	"math"
	"math/rand/v2"
)

// zipf draws one of a generator's ranks in constant time, by Walker's alias method. The standard
// library's generator cannot do exponents of 1 or less.
type zipf struct {
	cells []cell
	// mass is these ranks' share of the weight of all ranks.
	mass float64
}

type cell struct {
	// keep is the chance, out of 2^32, of drawing this cell's own rank rather than alias.
	keep, alias uint32
}

// newZipf covers the ranks first, first+step and so on, out of so many, counting from zero.
func newZipf(exponent float64, ranks, first, step int) *zipf {
	var weights []float64
	var ours, all float64
	for rank := range ranks {
		weight := math.Pow(float64(rank+1), -exponent)
		all += weight
		if rank%step == first {
			ours += weight
			weights = append(weights, weight)
		}
	}
	z := &zipf{cells: make([]cell, len(weights)), mass: ours / all}
	var light, heavy []uint32
	file := func(i uint32) {
		if weights[i] < 1 {
			light = append(light, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	for i := range weights {
		weights[i] *= float64(len(weights)) / ours
		z.cells[i].alias = uint32(i)
		file(uint32(i))
	}
	for len(light) > 0 && len(heavy) > 0 {
		l, h := light[len(light)-1], heavy[len(heavy)-1]
		light, heavy = light[:len(light)-1], heavy[:len(heavy)-1]
		z.cells[l] = cell{keep: uint32(weights[l] * (1 << 32)), alias: h}
		weights[h] -= 1 - weights[l]
		file(h)
	}
	return z
}

// draw returns an index into the ranks covered.
func (z *zipf) draw(rng *rand.Rand) int {
	bits := rng.Uint64()
	i := bits >> 32 * uint64(len(z.cells)) >> 32
	c := z.cells[i]
	if uint32(bits) < c.keep {
		return int(i)
	}
	return int(c.alias)
}
