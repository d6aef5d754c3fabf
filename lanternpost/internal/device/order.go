package device

// Every device shows the entries in the order in which the newsroom last listed them.

import (
	"cmp"
	"encoding/json"
	"slices"
)

func (r *Runs) add(position int) {
	if last := len(*r) - 1; last >= 0 && (*r)[last][1] == position {
		(*r)[last][1]++
	} else {
		*r = append(*r, [2]int{position, position + 1})
	}
}

func (d *Device) runs() Runs {
	if d.order != nil {
		return d.order
	}
	d.order = Runs{}
	if stored := d.records.Get(orderKey); stored != nil {
		d.err = cmp.Or(d.err, json.Unmarshal(stored, &d.order))
	}
	return d.order
}

// setOrder takes all the positions up to some one.
func (d *Device) setOrder(positions []int) {
	d.order = Runs{}
	for _, position := range positions {
		d.order.add(position)
	}
	record, _ := json.Marshal(d.order)
	d.records.Put(orderKey, record)
}

// Order returns the log's positions as they are to be shown.
func (d *Device) Order() []int {
	order := make([]int, d.Entries)
	for position := range order {
		order[position] = position
	}
	return d.Arrange(order)
}

// Arrange returns some positions, which must be in ascending order, as they are to be shown.
func (d *Device) Arrange(positions []int) []int {
	arranged := make([]int, 0, len(positions))
	for _, run := range d.runs() {
		from, _ := slices.BinarySearch(positions, run[0])
		to, _ := slices.BinarySearch(positions, run[1])
		arranged = append(arranged, positions[from:to]...)
	}
	return append(arranged, positions[len(arranged):]...)
}

// reorder takes the order of a history. What the newsroom has yet to file goes last. Anything else that it has not listed stays
// behind the entry that it followed.
func (d *Device) reorder() {
	const start = -1
	var last []int
	following := map[int][]int{}
	listed := start
	for _, position := range d.Order() {
		switch {
		case d.Census.Listed.Has(position):
			listed = position
		case !d.Census.Stated.Has(position) && d.Standing(d.Entry(position)) == Waiting:
			last = append(last, position)
		default:
			following[listed] = append(following[listed], position)
		}
	}
	order := following[start]
	for _, run := range d.Census.Order {
		for position := run[0]; position < run[1]; position++ {
			order = append(append(order, position), following[position]...)
		}
	}
	d.setOrder(append(order, last...))
}
