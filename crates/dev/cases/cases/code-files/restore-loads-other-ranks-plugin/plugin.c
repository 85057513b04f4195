int get_forcing(void) { return FORCING; }
