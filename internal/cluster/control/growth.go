package control

// GrowthStep is the bytes by which a process may outgrow its ProcessStatus.Grown, and never report it.
const GrowthStep = 8 << 20
