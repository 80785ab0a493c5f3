package doctor

const writesFail = "writes to cached tables would fail"
