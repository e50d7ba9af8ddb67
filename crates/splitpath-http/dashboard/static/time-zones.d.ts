/** The node generates this module from its time zone database, since browsers list outdated names. */
export const TIME_ZONES: string[];
